//! What a host needs to keep its own record of the log's position, apart from the disk.

use super::Groups;

impl Groups {
    /// How far the log is synced. It stands still while the server waits for its witnesses.
    pub fn position(&self) -> u64 {
        self.effects.log.synced_position()
    }

    /// The last position that has been notarised since the server started, or zero. Clients may have seen
    /// what rests on it, so a disk that falls short of it is old.
    pub fn notarised_position(&self) -> u64 {
        self.notaries.notarised()
    }
}
