//! A fault that lasts until it is dropped.

/// A fault that lasts until this is dropped.
#[must_use]
pub(crate) struct Held<'a>(Option<Box<dyn FnOnce() + 'a>>);

impl<'a> Held<'a> {
    pub fn until(undo: impl FnOnce() + 'a) -> Self {
        Self(Some(Box::new(undo)))
    }
}

impl<'a> FromIterator<Self> for Held<'a> {
    fn from_iter<I: IntoIterator<Item = Self>>(faults: I) -> Self {
        let faults = Vec::from_iter(faults);
        Self::until(|| drop(faults))
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|undo| undo());
    }
}
