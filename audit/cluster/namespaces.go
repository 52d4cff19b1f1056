package cluster

// Here each server has a network namespace of its own, and nftables drops its packets. So the
// kernel's TCP stalls, retransmits and gives up, which it never does behind a proxy.

import (
	"fmt"
	"os/exec"
	"strings"
)

const serverPort = 7700

func (n *Node) ip() string        { return fmt.Sprint("10.213.0.", n.Index+1) }
func (n *Node) namespace() string { return fmt.Sprint("/run/netns/s", n.Index) }

// buildNetwork joins the servers by a bridge. This process must be in network and mount namespaces
// that nobody else uses, so that all of it goes when the process ends.
func (c *Cluster) buildNetwork() error {
	script := `mkdir -p /run/netns; mount -t tmpfs none /run/netns
		ip link add hub up type bridge; ip addr add 10.213.0.254/24 dev hub`
	for _, node := range c.Nodes {
		node.listen = fmt.Sprint(node.ip(), ":", serverPort)
		node.advertise = node.listen
		// With one segment in each packet, the share that is dropped is a share of real packets.
		script += fmt.Sprintf(`
			ip netns add s%[1]d; ip link add port%[1]d type veth peer name eth0 netns s%[1]d
			ip link set port%[1]d master hub up; ip -n s%[1]d addr add %[2]s/24 dev eth0
			ip -n s%[1]d link set eth0 gso_max_segs 1 up; ip -n s%[1]d link set lo up`, node.Index, node.ip())
	}
	return run("sh", "-ec", script)
}

// command runs a program where the server runs.
func (n *Node) command(program string, args ...string) *exec.Cmd {
	if n.cluster.OwnNetwork {
		return exec.Command("nsenter", append([]string{"--net=" + n.namespace(), program}, args...)...)
	}
	return exec.Command(program, args...)
}

// Lose drops a share of the packets that one group sends to another. It needs OwnNetwork.
func (n *Network) Lose(from, to []*Node, percent int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range from {
		for _, b := range to {
			n.losses[link{a, b}] = percent
		}
	}
	n.filter(to)
}

// filter has the receivers drop the packets, because TCP is told of any that its own host drops.
func (n *Network) filter(receivers []*Node) {
	for _, receiver := range receivers {
		rules := ""
		for l, percent := range n.losses {
			if l.to == receiver && percent < 100 {
				rules += fmt.Sprintf("ip saddr %s numgen random mod 100 < %d drop\n", l.from.ip(), percent)
			} else if l.to == receiver {
				rules += fmt.Sprintf("ip saddr %s drop\n", l.from.ip())
			}
		}
		nft := receiver.command("nft", "-f", "-")
		nft.Stdin = strings.NewReader("flush ruleset\ntable ip loss {\nchain in {\ntype filter hook input priority 0;\n" + rules + "}\n}\n")
		if out, err := nft.CombinedOutput(); err != nil && n.err == nil {
			n.err = fmt.Errorf("nft: %w: %s", err, out)
		}
	}
}

// Err returns the first failure to set what is dropped.
func (n *Network) Err() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.err
}
