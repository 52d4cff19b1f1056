package cluster

import (
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"time"
)

// Network is a TCP proxy in front of each server, at the address that the server advertises. It
// needs no privileges. A cut holds bytes back until it is healed, as TCP does over a dead link,
// so that what was sent into it arrives late.
type Network struct {
	cluster *Cluster
	mu      sync.Mutex
	healed  *sync.Cond
	links   map[link]time.Duration // the delay of each harmed link
	losses  map[link]int           // with OwnNetwork, the percentage of packets that each drops
	leadsTo map[*Node]*Node        // the server that new connections to each one's address reach, if not itself
	err     error
}

type link struct{ from, to *Node }

const severed = time.Duration(-1)

func newNetwork(c *Cluster) *Network {
	n := &Network{cluster: c, links: map[link]time.Duration{}, losses: map[link]int{}, leadsTo: map[*Node]*Node{}}
	n.healed = sync.NewCond(&n.mu)
	return n
}

// Cut stops what one group sends to another, in that direction only.
func (n *Network) Cut(from, to []*Node) {
	if n.cluster.OwnNetwork {
		n.Lose(from, to, 100)
	} else {
		n.Delay(from, to, severed)
	}
}

// Delay slows what one group sends to another.
func (n *Network) Delay(from, to []*Node, delay time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range from {
		for _, b := range to {
			n.links[link{a, b}] = delay
		}
	}
}

// Misdirect has new connections to one server's address reach another, as a stale name does. Open ones stay as they are.
func (n *Network) Misdirect(meant, reached *Node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.leadsTo[meant] = reached
}

func (n *Network) resolve(meant *Node) *Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	if reached := n.leadsTo[meant]; reached != nil {
		return reached
	}
	return meant
}

// Heal ends every cut, delay and loss.
func (n *Network) Heal() { n.HealAmong(n.cluster.Nodes) }

// HealAmong ends those between the given servers.
func (n *Network) HealAmong(group []*Node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	wasLossy := len(n.losses) > 0
	for _, a := range group {
		for _, b := range group {
			delete(n.links, link{a, b})
			delete(n.losses, link{a, b})
		}
	}
	n.healed.Broadcast()
	if wasLossy {
		n.filter(group)
	}
}

// cross returns when bytes have got over a link.
func (n *Network) cross(l link) {
	n.mu.Lock()
	for n.links[l] == severed {
		n.healed.Wait()
	}
	delay := n.links[l]
	n.mu.Unlock()
	time.Sleep(delay)
}

func (n *Network) proxy(server *Node) (io.Closer, error) {
	listener, err := net.Listen("tcp", server.advertise)
	if err != nil {
		return nil, err
	}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go n.relay(conn, n.resolve(server))
		}
	}()
	return listener, nil
}

func (n *Network) relay(front net.Conn, server *Node) {
	defer front.Close()
	back, err := net.Dial("tcp", server.listen)
	if err != nil {
		return
	}
	// Finding the caller can take longer than a search's deadline, so bytes wait for that only while some link is harmed.
	var caller *Node
	found := make(chan struct{})
	go func() {
		caller = n.caller(front)
		close(found)
	}()
	go n.pump(front, back, func() link { <-found; return link{server, caller} })
	n.pump(back, front, func() link { <-found; return link{caller, server} })
}

func (n *Network) isHarmed() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.links) > 0
}

func (n *Network) pump(to, from net.Conn, over func() link) {
	defer to.Close()
	buffer := make([]byte, 256<<10)
	for {
		size, readErr := from.Read(buffer)
		if n.isHarmed() {
			n.cross(over())
		}
		if _, err := to.Write(buffer[:size]); err != nil || readErr != nil {
			return
		}
	}
}

// caller finds the server that opened a connection, or nil if a client did. Every connection
// comes from the same address, so it asks the kernel who owns the other end.
func (n *Network) caller(conn net.Conn) *Node {
	ends := fmt.Sprintf(":%04X 0100007F:%04X 01 ", conn.RemoteAddr().(*net.TCPAddr).Port, conn.LocalAddr().(*net.TCPAddr).Port)
	const inodeField = 5 // counted from the end of ends
	// The table is not a snapshot, and a read can skip a line.
	for attempt := 0; attempt < 3; attempt++ {
		table, _ := os.ReadFile("/proc/net/tcp")
		_, rest, found := strings.Cut(string(table), ends)
		if !found {
			continue
		}
		line, _, _ := strings.Cut(rest, "\n")
		socket := fmt.Sprintf("socket:[%s]", strings.Fields(line)[inodeField])
		for _, node := range n.cluster.Nodes {
			if node.owns(socket) {
				return node
			}
		}
		break
	}
	return nil
}
