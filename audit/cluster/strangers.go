package cluster

// This file starts servers in ways that the rest of the cluster does not expect.

import (
	"os"
	"path/filepath"
	"strings"
	"time"

	"trellis/audit/api"
)

// elsewhere returns an address that is free for as long as this cluster has its ports.
func (n *Node) elsewhere() string { return strings.Replace(n.listen, host, "127.0.0.2", 1) }

// Impostor founds another cluster, of one server, and has prepare fill it. It then moves that server to
// the address by which this one's peers and the client libraries know it. This server must be down, and
// Proxied, so that the recorder's own calls do not reach the impostor. The caller must Close the other cluster.
func (n *Node) Impostor(prepare func(url string) error) (*Cluster, error) {
	other := &Cluster{Options: n.cluster.Options}
	other.Proxied, other.Servers, other.Network = false, 1, newNetwork(other)
	node := &Node{cluster: other, listen: n.elsewhere(), advertise: n.elsewhere()}
	node.Disk = &Disk{root: filepath.Join(other.Dir, "impostor")}
	other.Nodes = []*Node{node}
	ready := func() error { return api.Await(time.Minute, func() error { return api.Ready(node.URL()) }) }
	for _, step := range []func() error{
		func() error { return node.Disk.create(false) },
		func() error { return node.SetDate(0) },
		func() error { return node.start(true) },
		ready,
		func() error { return prepare(node.URL()) },
		node.Terminate,
		func() error {
			node.listen, node.advertise = n.advertise, n.advertise
			return node.Start()
		},
		ready,
	} {
		if err := step(); err != nil {
			return other, err
		}
	}
	return other, nil
}

// JoinThrough has the server's later starts name just these servers, or none, as those to join.
func (n *Node) JoinThrough(list ...*Node) { n.joinList = &list }

// JoinAsUsual undoes JoinThrough.
func (n *Node) JoinAsUsual() { n.joinList = nil }

// withOwnJoinList puts the list of JoinThrough in place of the usual one.
func (n *Node) withOwnJoinList(args []string) (own []string) {
	if n.joinList == nil {
		return args
	}
	for i := 0; i < len(args); i++ {
		if args[i] == "--join" {
			i++
		} else {
			own = append(own, args[i])
		}
	}
	for _, other := range *n.joinList {
		own = append(own, "--join", other.advertise)
	}
	return own
}

// Clone starts a server on the copy of this one's disk, at another address. It uses up the copy. The
// caller must Kill it.
func (n *Node) Clone() (*Node, error) {
	other := &Cluster{Options: n.cluster.Options, Nodes: n.cluster.Nodes}
	other.Proxied = false
	clone := &Node{Index: n.Index, cluster: other, listen: n.elsewhere(), advertise: n.elsewhere(), Disk: &Disk{root: n.Disk.root + "-clone"}}
	err := os.RemoveAll(clone.Disk.root)
	if err == nil {
		err = clone.Disk.create(false)
	}
	if err == nil {
		err = os.Rename(n.Disk.backup(), clone.Disk.data())
	}
	if err == nil {
		err = clone.SetDate(0)
	}
	if err == nil {
		err = clone.Start()
	}
	return clone, err
}
