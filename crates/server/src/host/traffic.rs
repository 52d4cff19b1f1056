//! What the machine has sent over all of its network interfaces, as the kernel counts it.

/// Bytes, and packets.
pub fn sent() -> (u64, u64) {
    parse(&std::fs::read_to_string("/proc/net/dev").unwrap_or_default())
}

/// See proc_net(5). A line has an interface's name, eight counts of what it received, and then
/// those of what it sent.
fn parse(interfaces: &str) -> (u64, u64) {
    let sent = interfaces.lines().filter_map(|line| {
        let mut counts = line.rsplit_once(':')?.1.split_whitespace().skip(8).map(str::parse::<u64>);
        Some((counts.next()?.ok()?, counts.next()?.ok()?))
    });
    sent.fold((0, 0), |sum, (bytes, packets)| (sum.0 + bytes, sum.1 + packets))
}

#[cfg(test)]
mod tests {
    #[test]
    fn all_interfaces_are_added_up_and_what_they_received_is_not() {
        let text = "Inter-| Receive | Transmit\n face |bytes packets|bytes packets\n\
            lo: 9 9 0 0 0 0 0 0 100 1 0 0 0 0 0 0\n eth0:9 9 0 0 0 0 0 0 20 2 0 0 0 0 0 0\n";
        assert_eq!(super::parse(text), (120, 3));
    }
}
