//! What a walk keeps of the graph while it works. Searches and linking share it.

pub(crate) mod beam;
pub(crate) mod local_graph;
pub(crate) mod round;
pub(crate) mod visited;
