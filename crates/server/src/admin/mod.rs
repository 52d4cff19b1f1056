//! The calls on collections and aliases, and how other calls find the collection that they name.

pub mod aliases;
mod check;
pub mod collections;
pub mod maps;
pub mod rounds;
