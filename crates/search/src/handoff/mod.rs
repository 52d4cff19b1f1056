//! Whether the baton goes on to another server, and to which.

pub(crate) mod gain;
pub(crate) mod route;
