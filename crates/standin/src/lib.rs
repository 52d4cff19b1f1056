//! A stand-in for real image embeddings, and the exact answers that searches are scored against.
//!
//! ```
//! use trellis_standin::{DIM, Standin, RowStream, exact_neighbours};
//! use trellis_types::Metric;
//!
//! let standin = Standin::new(1);
//! let base = standin.rows(RowStream::BASE, 0..1000);
//! let queries = standin.rows(RowStream::queries(0), 0..10);
//! let truth = exact_neighbours(Metric::L2, DIM, &base, &queries, 5);
//! assert_eq!((truth.len(), truth[0].len()), (10, 5));
//! ```

mod bend;
mod exact;
mod files;
mod recipe;

pub use exact::{ExactNeighbour, ExactSearch, distance, exact_neighbours};
pub use files::{Fbin, read_truth, write_fbin, write_truth};
pub use recipe::{DIM, REGIONS, RowStream, Standin};
