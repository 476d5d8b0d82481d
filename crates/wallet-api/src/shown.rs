//! A result in both of its forms: for a program and for a person.

/// A result, for scripts and for people.
pub struct Shown<T> {
    pub value: T,
    pub text: String,
}

impl<T> Shown<T> {
    pub(crate) fn map<U>(self, change: impl FnOnce(T) -> U) -> Shown<U> {
        Shown { value: change(self.value), text: self.text }
    }
}
