//! The primitives of the packed forms. Postcard frames the messages, but it has no way to share a
//! byte between two fields, and the bytes of an update are what the links can't spare.

use tidewatch_fleet::Timestamp;

use super::Flaw;

/// Room is made for this many items of a list before they are seen to be there.
const RESERVED_ITEMS_MAX: u64 = 256;

pub trait Pack {
    fn uint(&mut self, value: u64);
    fn int(&mut self, value: i64);
    fn chunk(&mut self, bytes: &[u8]);
    /// As its distance from a time that is `near`.
    fn time(&mut self, time: Timestamp, near: Timestamp);
    fn list<I>(&mut self, items: I, pack: impl FnMut(I::Item, &mut Self))
    where
        I: IntoIterator<IntoIter: ExactSizeIterator>;
}

impl Pack for Vec<u8> {
    #[inline]
    fn uint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.push(value as u8);
    }

    #[inline]
    fn int(&mut self, value: i64) {
        self.uint(zigzag(value));
    }

    #[inline]
    fn chunk(&mut self, bytes: &[u8]) {
        self.uint(bytes.len() as u64);
        self.extend_from_slice(bytes);
    }

    fn time(&mut self, time: Timestamp, near: Timestamp) {
        self.int(time.0.wrapping_sub(near.0) as i64);
    }

    fn list<I>(&mut self, items: I, mut pack: impl FnMut(I::Item, &mut Self))
    where
        I: IntoIterator<IntoIter: ExactSizeIterator>,
    {
        let items = items.into_iter();
        self.uint(items.len() as u64);
        items.for_each(|item| pack(item, self));
    }
}

/// Gives small numbers of either sign a short form.
pub fn zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

pub fn unzigzag(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}

/// The bytes not yet read.
#[derive(Debug, Clone, Copy)]
pub struct Unpack<'a>(pub &'a [u8]);

impl<'a> Unpack<'a> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn byte(&mut self) -> Result<u8, Flaw> {
        self.0.split_off_first().copied().ok_or(Flaw::Malformed)
    }

    #[inline]
    pub fn uint(&mut self) -> Result<u64, Flaw> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(Flaw::Malformed)
    }

    pub fn narrow<T: TryFrom<u64>>(&mut self) -> Result<T, Flaw> {
        self.uint()?.try_into().map_err(|_| Flaw::Malformed)
    }

    #[inline]
    pub fn int(&mut self) -> Result<i64, Flaw> {
        self.uint().map(unzigzag)
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Flaw> {
        let (array, rest) = self.0.split_first_chunk().ok_or(Flaw::Malformed)?;
        self.0 = rest;
        Ok(*array)
    }

    pub fn word(&mut self) -> Result<u64, Flaw> {
        self.array().map(u64::from_le_bytes)
    }

    pub fn chunk(&mut self) -> Result<&'a [u8], Flaw> {
        let len: usize = self.narrow()?;
        self.0.split_off(..len).ok_or(Flaw::Malformed)
    }

    pub fn text(&mut self) -> Result<String, Flaw> {
        self.text_up_to(usize::MAX).map(String::from)
    }

    pub fn text_up_to(&mut self, bytes_max: usize) -> Result<&'a str, Flaw> {
        let text = str::from_utf8(self.chunk()?).ok();
        text.filter(|it| it.len() <= bytes_max).ok_or(Flaw::Malformed)
    }

    pub fn time(&mut self, near: Timestamp) -> Result<Timestamp, Flaw> {
        Ok(Timestamp(near.0.wrapping_add_signed(self.int()?)))
    }

    /// A count and then that many items.
    pub fn list<T>(
        &mut self,
        item: impl FnMut(&mut Self) -> Result<T, Flaw>,
    ) -> Result<Vec<T>, Flaw> {
        let count = self.uint()?;
        self.items(count, item)
    }

    /// Each takes a byte or more, so the input bounds the list.
    pub fn items<T>(
        &mut self,
        count: u64,
        mut item: impl FnMut(&mut Self) -> Result<T, Flaw>,
    ) -> Result<Vec<T>, Flaw> {
        let mut items = Vec::with_capacity(count.min(RESERVED_ITEMS_MAX) as usize);
        for _ in 0..count {
            items.push(item(self)?);
        }
        Ok(items)
    }
}
