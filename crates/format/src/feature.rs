//! Features: changes of format that an older build would misread, and so must refuse.

/// Something that a reader must know. It is written only once the cluster has turned it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Feature {
    /// How objects, the roster and operators name it. A name is never reused.
    pub name: &'static str,
    /// What it does, for operators.
    pub summary: &'static str,
}
