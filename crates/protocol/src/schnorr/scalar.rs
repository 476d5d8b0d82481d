//! Numbers modulo the curve's order. `crypto-bigint` does the arithmetic, in constant time.

use std::io::{Read, Result, Write};
use std::ops::{Add, Mul, Sub};

use borsh::{BorshDeserialize, BorshSerialize};
use crypto_bigint::modular::{ConstMontyForm, ConstMontyParams};
use crypto_bigint::{U256, const_monty_params};
use zeroize::{DefaultIsZeroes, Zeroizing};

use crate::encoding::invalid;
use crate::hidden_debug;

const_monty_params!(
    Order,
    U256,
    "0000000001e4a5d47579fd9acc910bb689b4547ec62a61f18aeeafa34e94d1f7",
    "The number of points, a prime of 217 bits."
);

type Residue = ConstMontyForm<Order, { U256::LIMBS }>;

const ENCODED_BYTES: usize = 28;
/// Two such halves make a number whose residue has a bias below 2^-167.
const HALF_BYTES: usize = 24;
const HALF: Residue = Residue::new(&U256::ONE.shl_vartime(8 * HALF_BYTES as u32));

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Scalar(Residue);

hidden_debug!(Scalar);

impl DefaultIsZeroes for Scalar {}

impl Scalar {
    /// The next 48 bytes of `stream`, as a little-endian number.
    pub fn from_stream(stream: &mut blake3::OutputReader) -> Self {
        let mut half = || {
            let mut bytes = Zeroizing::new([0; U256::BYTES]);
            stream.fill(&mut bytes[..HALF_BYTES]);
            Residue::new(&U256::from_le_slice(&*bytes))
        };
        Self(half() + half() * HALF)
    }

    /// Little-endian, and below the order.
    pub fn to_bytes(&self) -> [u8; U256::BYTES] {
        self.0.retrieve().to_le_bytes().into()
    }

    /// Its digits of `bits` bits, up to 8, the least significant first.
    pub(super) fn digits<const N: usize>(&self, bits: usize) -> [u8; N] {
        let bytes = Zeroizing::new(self.to_bytes());
        std::array::from_fn(|place| {
            let (byte, bit) = (bits * place / 8, bits * place % 8);
            (u16::from_le_bytes([bytes[byte], bytes[byte + 1]]) >> bit & ((1 << bits) - 1)) as u8
        })
    }
}

impl From<u128> for Scalar {
    fn from(number: u128) -> Self {
        Self(Residue::new(&U256::from_u128(number)))
    }
}

impl Add for Scalar {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl Sub for Scalar {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0)
    }
}

impl Mul for Scalar {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        Self(self.0 * other.0)
    }
}

impl BorshSerialize for Scalar {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        writer.write_all(&Zeroizing::new(self.to_bytes())[..ENCODED_BYTES])
    }
}

impl BorshDeserialize for Scalar {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let mut bytes = Zeroizing::new([0; U256::BYTES]);
        reader.read_exact(&mut bytes[..ENCODED_BYTES])?;
        let number = Zeroizing::new(U256::from_le_slice(&*bytes));
        if *number >= *Order::PARAMS.modulus().as_ref() {
            return Err(invalid("a scalar is not below the curve's order"));
        }
        Ok(Self(Residue::new(&number)))
    }
}
