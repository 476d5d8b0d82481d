//! Named groups of columns. One struct serves the prover, with field elements in it, and the
//! constraints, with the builder's variables in it.

use p3_field::Algebra;

use super::{F, Trace};

/// What cells of type `V` combine into: a constraint's expression, or just a field element.
pub trait Expression<V>: Algebra<F> + Algebra<V> {}

impl<V, E: Algebra<F> + Algebra<V>> Expression<V> for E {}

/// Consecutive cells of a row.
pub trait Columns<T>: Sized {
    const WIDTH: usize;

    /// Takes [`Self::WIDTH`] cells.
    fn read(cells: &mut impl Iterator<Item = T>) -> Self;

    fn write(self, cells: &mut Vec<T>);

    /// The name of each cell, for tests to report.
    #[cfg(test)]
    fn names(path: String) -> Vec<String>;

    fn from_row<V: Copy + Into<T>>(row: &[V]) -> Self {
        Self::read(&mut row.iter().map(|cell| (*cell).into()))
    }

    fn into_row(self) -> Vec<T> {
        let mut cells = Vec::with_capacity(Self::WIDTH);
        self.write(&mut cells);
        cells
    }
}

impl<T> Columns<T> for T {
    const WIDTH: usize = 1;

    fn read(cells: &mut impl Iterator<Item = T>) -> Self {
        cells.next().expect("a row is as wide as its columns")
    }

    fn write(self, cells: &mut Vec<T>) {
        cells.push(self);
    }

    #[cfg(test)]
    fn names(path: String) -> Vec<String> {
        vec![path]
    }
}

/// A cell that only some tables have. They read and write it themselves, after all the others.
impl<T> Columns<T> for Option<T> {
    const WIDTH: usize = 0;

    fn read(_: &mut impl Iterator<Item = T>) -> Self {
        None
    }

    fn write(self, _: &mut Vec<T>) {}

    #[cfg(test)]
    fn names(_: String) -> Vec<String> {
        Vec::new()
    }
}

/// Lets arrays of `$item` be columns. One blanket impl would overlap the one for single cells.
macro_rules! array_of {
    ($item:ty) => {
        impl<T, const N: usize> $crate::stark::columns::Columns<T> for [$item; N] {
            const WIDTH: usize = N * <$item as $crate::stark::columns::Columns<T>>::WIDTH;

            fn read(cells: &mut impl Iterator<Item = T>) -> Self {
                std::array::from_fn(|_| $crate::stark::columns::Columns::read(cells))
            }

            fn write(self, cells: &mut Vec<T>) {
                for item in self {
                    $crate::stark::columns::Columns::write(item, cells);
                }
            }

            #[cfg(test)]
            fn names(path: String) -> Vec<String> {
                let item = <$item as $crate::stark::columns::Columns<T>>::names;
                (0..N).flat_map(|i| item(format!("{path}[{i}]"))).collect()
            }
        }
    };
}

array_of!(T);

/// Declares a struct, generic over its cell type `T`, whose fields are [`Columns`] in order.
macro_rules! columns {
    ($(#[$doc:meta])* $name:ident { $($(#[$field_doc:meta])* $field:ident: $kind:ty,)+ }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default)]
        pub struct $name<T> {
            $($(#[$field_doc])* pub $field: $kind,)+
        }

        $crate::stark::columns::impl_columns!($name { $($field: $kind),+ });
    };
}

/// Lays out the fields of such a struct, in the order given.
macro_rules! impl_columns {
    ($name:ident { $($field:ident: $kind:ty),+ }) => {
        impl<T> $crate::stark::columns::Columns<T> for $name<T> {
            const WIDTH: usize = 0 $(+ <$kind as $crate::stark::columns::Columns<T>>::WIDTH)+;

            fn read(cells: &mut impl Iterator<Item = T>) -> Self {
                Self { $($field: $crate::stark::columns::Columns::read(cells),)+ }
            }

            fn write(self, cells: &mut Vec<T>) {
                $($crate::stark::columns::Columns::write(self.$field, cells);)+
            }

            #[cfg(test)]
            fn names(path: String) -> Vec<String> {
                [$(<$kind as $crate::stark::columns::Columns<T>>::names(
                    format!("{path}.{}", stringify!($field))
                ),)+]
                .concat()
            }
        }
    };
}

pub(crate) use {array_of, columns, impl_columns};

/// Public columns with these `rows`.
pub fn by_column<R: Columns<F> + Copy>(rows: &[R]) -> Vec<Vec<F>> {
    let Trace { values, width, .. } = trace_of(rows);
    (0..width).map(|column| values[column..].iter().step_by(width).copied().collect()).collect()
}

pub fn trace_of<R: Columns<F> + Copy>(rows: &[R]) -> Trace {
    let mut cells = Vec::with_capacity(rows.len() * R::WIDTH);
    rows.iter().for_each(|row| R::write(*row, &mut cells));
    Trace::new(cells, R::WIDTH)
}
