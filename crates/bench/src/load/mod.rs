//! Putting a cluster under load. A [`Trial`] is one run, with threads that search and one that writes.

mod assistant;
mod changes;
mod pace;
mod searches;
mod trial;
mod writes;

pub use assistant::assist;
pub use pace::{open_loop, poisson};
pub use trial::{Pace, RunningTrial, Trial};
pub use writes::Writer;
