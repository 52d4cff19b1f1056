//! What is stored and what is asked: the vectors, which of them are live, and the queries.

mod population;
mod traffic;
mod vectors;

pub use population::{Population, StateFile, Write};
pub use traffic::{Queries, Shape, Traffic};
pub use vectors::{LiveRows, Vectors};
