/// What a file is opened for. One that is created is open to its owner only.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Read,
    /// Reading and writing a file that exists.
    Write,
    /// The same, but a missing file is created.
    Create,
    /// The same, and any contents are dropped.
    Replace,
    /// Writing at the end of a file, which is created if it is missing.
    Append,
}
