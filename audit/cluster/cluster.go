// Package cluster runs Trellis servers as local processes, and can harm their processes, disks
// and network.
package cluster

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"trellis/audit/api"
	"trellis/audit/history"
)

const (
	portBlocks = 12
	blockSize  = 32 // one port to claim the block, and two for each server
)

// Options describe a cluster.
type Options struct {
	Binary     api.Binary
	Dir        string
	Servers    int
	FirstPort  int
	Memory     string
	Threads    int
	Zones      int        // the servers are dealt into this many zones, if any
	Proxied    bool       // servers reach each other through a Network that can be cut
	OwnDisks   bool       // each server gets its own file system, which needs root
	OwnNetwork bool       // each server gets its own network namespace, in place of a proxy, which needs root
	Racks      bool       // the servers join zone by zone, and not a zone each in turn
	OldBinary  api.Binary // if set, the build with which the servers begin
	TLS        bool
	Faketime   string // the path of libfaketime, which gives each server a date of its own
	ServeArgs  []string
}

// Cluster is a set of local servers.
type Cluster struct {
	Options
	Nodes       []*Node
	Network     *Network
	ReadOnlyKey string // set with TLS
	claim       net.Listener
}

// Start returns once a new cluster is ready. The caller must Close it.
func Start(options Options) (*Cluster, error) {
	if options.Servers < 3 || 2*options.Servers >= blockSize {
		return nil, fmt.Errorf("a cluster has 3 to %d servers", blockSize/2-1)
	}
	if _, err := options.MemoryBytes(); err != nil {
		return nil, err
	}
	c := &Cluster{Options: options}
	c.Network = newNetwork(c)
	if err := c.start(); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start() error {
	port, err := c.claimPorts()
	if err == nil && c.TLS {
		err = c.secure()
	}
	if err != nil {
		return err
	}
	for i := 0; i < c.Servers; i++ {
		node := &Node{Index: i, Old: c.OldBinary != "", cluster: c, listen: address(port + 1 + 2*i)}
		node.advertise = node.listen
		if c.Proxied {
			node.advertise = address(port + 2 + 2*i)
		}
		node.Disk = &Disk{root: filepath.Join(c.Dir, fmt.Sprint("server-", i))}
		c.Nodes = append(c.Nodes, node)
	}
	if c.OwnNetwork {
		if err := c.buildNetwork(); err != nil {
			return err
		}
	}
	for _, node := range c.Nodes {
		if err := node.Disk.create(c.OwnDisks); err != nil {
			return err
		}
		if err := node.SetDate(0); err != nil {
			return err
		}
		if err := node.start(node.Index == 0); err != nil {
			return err
		}
		// One at a time, so that the cluster numbers its servers as we do.
		if err := api.Await(time.Minute, func() error { return api.Healthy([]string{node.URL()}) }); err != nil {
			return err
		}
	}
	return nil
}

// claimPorts finds a block of ports that no other audit on this host is using.
func (c *Cluster) claimPorts() (port int, err error) {
	for block := 0; block < portBlocks; block++ {
		port = c.FirstPort + block*blockSize
		if c.claim, err = net.Listen("tcp", address(port)); err == nil {
			return port, nil
		}
	}
	return 0, errors.New("no block of ports is free")
}

func address(port int) string { return fmt.Sprint(host, ":", port) }

// URLs are the servers' own addresses. No cut comes between them and a client.
func (c *Cluster) URLs() (urls []string) {
	for _, node := range c.Nodes {
		urls = append(urls, node.URL())
	}
	return urls
}

// Placement is a partition and the nodes that hold it.
type Placement struct {
	Partition    int
	Collection   string
	Nodes        []*Node // the leader first
	ReadReplicas []*Node
	Transient    bool // its collection may be dropped at any time
	Serving      []*Node
	Leader       *Node
}

// Placements asks the first server where the partitions are.
func (c *Cluster) Placements() ([]Placement, error) { return c.PlacementsVia(c.Nodes[0]) }

// PlacementsVia asks one server where the partitions are.
func (c *Cluster) PlacementsVia(via *Node) (placements []Placement, err error) {
	status, err := api.GetStatus(via.URL())
	if err != nil {
		return nil, err
	}
	byURL := map[string]*Node{}
	for _, node := range c.Nodes {
		byURL[c.scheme()+node.advertise] = node
	}
	for _, p := range status.Partitions {
		placement := Placement{Partition: p.ID, Collection: p.Collection, Transient: history.IsTransient(p.Collection)}
		for _, id := range p.Replicas {
			node := byURL[status.URL(id)]
			if node == nil {
				return nil, fmt.Errorf("partition %d is on %s", p.ID, status.URL(id))
			}
			if p.Leader != nil && *p.Leader == id {
				placement.Leader, placement.Nodes = node, append([]*Node{node}, placement.Nodes...)
			} else {
				placement.Nodes = append(placement.Nodes, node)
			}
		}
		for _, id := range p.ReadReplicas {
			if node := byURL[status.URL(id)]; node != nil {
				placement.ReadReplicas = append(placement.ReadReplicas, node)
			}
		}
		for _, id := range p.Serving {
			placement.Serving = append(placement.Serving, byURL[status.URL(id)])
		}
		placements = append(placements, placement)
	}
	return placements, nil
}

// Close kills the servers and removes their data. Their logs stay.
func (c *Cluster) Close() {
	c.Network.Heal()
	for _, node := range c.Nodes {
		if err := node.Disk.Resume(); err != nil {
			fmt.Fprintln(os.Stderr, err)
		}
		node.Kill()
	}
	for _, node := range c.Nodes {
		if err := node.Disk.destroy(); err != nil {
			fmt.Fprintln(os.Stderr, err)
		}
	}
	if c.claim != nil {
		c.claim.Close()
	}
}
