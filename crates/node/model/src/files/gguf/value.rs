//! The values in a GGUF file's metadata, as they are written.

const ARRAY: u32 = 9;

pub struct Value {
    kind: u32,
    bytes: Vec<u8>,
}

pub trait Scalar {
    /// GGUF's number for the type.
    const KIND: u32;
    fn put(self, bytes: &mut Vec<u8>);
}

macro_rules! scalars {
    ($($type:ty = $kind:literal, |$value:ident, $bytes:ident| $put:expr;)*) => {$(
        impl Scalar for $type {
            const KIND: u32 = $kind;
            fn put(self, $bytes: &mut Vec<u8>) {
                let $value = self;
                $put
            }
        }
    )*};
}

scalars! {
    u8 = 0, |byte, bytes| bytes.push(byte);
    usize = 4, |size, bytes| bytes.extend((size as u32).to_le_bytes());
    i32 = 5, |number, bytes| bytes.extend(number.to_le_bytes());
    f32 = 6, |number, bytes| bytes.extend(number.to_le_bytes());
    bool = 7, |flag, bytes| bytes.push(flag.into());
    &str = 8, |text, bytes| put_text(bytes, text);
}

impl<T: Scalar> From<T> for Value {
    fn from(scalar: T) -> Self {
        let mut bytes = Vec::new();
        scalar.put(&mut bytes);
        Self { kind: T::KIND, bytes }
    }
}

impl Value {
    pub fn list<T: Scalar>(items: impl IntoIterator<Item = T>) -> Self {
        let (items, mut bytes) = (Vec::from_iter(items), T::KIND.to_le_bytes().to_vec());
        put_len(&mut bytes, items.len());
        items.into_iter().for_each(|item| item.put(&mut bytes));
        Self { kind: ARRAY, bytes }
    }

    pub fn put(&self, bytes: &mut Vec<u8>, key: &str) {
        put_text(bytes, key);
        bytes.extend(self.kind.to_le_bytes());
        bytes.extend(&self.bytes);
    }
}

pub fn put_len(bytes: &mut Vec<u8>, len: usize) {
    bytes.extend((len as u64).to_le_bytes());
}

pub fn put_text(bytes: &mut Vec<u8>, text: &str) {
    put_len(bytes, text.len());
    bytes.extend(text.as_bytes());
}
