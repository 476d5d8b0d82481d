//! Lets the protocol's curve points be columns.

use veil_protocol::curve::Point;
use veil_protocol::septic::Septic;

use crate::stark::columns::{array_of, impl_columns};

impl_columns!(Septic { cells: [T; 7] });
impl_columns!(Point { x: Septic<T>, y: Septic<T> });
array_of!(Septic<T>);
