//! How hard a search tries.

pub(crate) mod effort;
