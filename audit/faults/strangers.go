package faults

// The faults here come from outside the cluster: other servers, other builds, signals and floods.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"time"

	"trellis/audit/api"
	"trellis/audit/history"
)

// impostor puts another cluster, with collections of the same names, at a dead server's address. Each
// collection is exported while the others have every majority, and again while they lack some.
func impostor(s *strike) {
	pair := s.anyMajority()
	s.kill(pair[0])
	other, err := pair[0].Impostor(s.clients.Imitate)
	defer other.Close()
	if err != nil {
		s.unstaged(history.ExportPromise, err.Error())
		return
	}
	s.during(func() {
		s.wait()
		s.clients.Export(s.others(pair...)[0].URL())
		s.kill(pair[1])
		time.Sleep(2 * time.Second)
		s.clients.Export(s.others(pair...)[0].URL())
	})
}

// clone starts a copy of a running server's data directory at another address, as when a backup is tried.
func clone(s *strike) {
	node := s.victims(s.Nodes...)[s.random.Intn(len(s.Nodes))]
	s.backUp(node)
	s.wait()
	copied, err := node.Clone()
	s.try(err)
	s.hold()
	copied.Kill()
}

// keylessFlood opens nearly as many connections as a server admits, with no TLS and no key, and sends a
// thousand requests of HTTP/2 on each.
func keylessFlood(s *strike) {
	const headers, settings, windowUpdate, wholeRequest = 1, 4, 8, 5
	frame := func(kind, flags byte, stream uint32, payload ...byte) []byte {
		return append(binary.BigEndian.AppendUint32([]byte{0, 0, byte(len(payload)), kind, flags}, stream), payload...)
	}
	hello := append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), append(frame(settings, 0, 0), frame(windowUpdate, 0, 0, 1, 0, 0, 0)...)...)
	var requests []byte
	for i := uint32(0); i < 1000; i++ {
		requests = append(requests, frame(headers, wholeRequest, 2*i+1, 0x82, 0x86, 0x84)...) // GET /
	}

	node := s.anyServer()
	budget, _ := s.MemoryBytes() // the cluster has checked it
	wanted := int(budget>>19) * 15 / 16
	var connections []net.Conn
	for i := 0; i < wanted; i++ {
		if c, err := net.DialTimeout("tcp", node.Address(), 2*time.Second); err == nil {
			defer c.Close()
			connections = append(connections, c)
		}
	}
	if len(connections) < wanted/2 {
		s.unstaged(history.BudgetPromise, fmt.Sprintf("only %d of %d connections were made", len(connections), wanted))
	}
	reads := s.random.Intn(2) == 0
	for _, data := range [][]byte{hello, requests} {
		for _, c := range connections {
			go func(c net.Conn, data []byte) { // the server is free to close any of them
				if _, err := c.Write(data); err == nil && reads {
					_, _ = io.Copy(io.Discard, c)
				}
			}(c, data)
		}
		time.Sleep(500 * time.Millisecond)
	}
	s.hold()
}

// signals sends a server those that it must outlive, and then each that must stop it cleanly.
func signals(s *strike) {
	node := s.anyServer()
	for _, stop := range []syscall.Signal{syscall.SIGINT, syscall.SIGQUIT, syscall.SIGXCPU, syscall.SIGPWR} {
		for _, harmless := range []syscall.Signal{syscall.SIGHUP, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGALRM, syscall.SIGPIPE} {
			node.Signal(harmless)
		}
		time.Sleep(2 * time.Second)
		err := node.Died()
		if err == nil {
			err = node.StopBy(stop)
		}
		if err != nil {
			s.log.Mishap(history.SignalPromise, err.Error())
		}
		node.Kill()
		s.try(node.Start())
		if s.awaitWhole(); s.err != nil {
			return
		}
	}
}

// firstRollingFormat is reached from an older format by one restart of all servers.
const firstRollingFormat = 7

// upgrade moves every server from the old build to the new, rolls all back, moves them again, and
// lets the cluster finalize. The servers need a short --finalize-after-s.
func upgrade(s *strike) {
	s.try(s.holdFormat(true))
	before, err := api.GetStatus(s.Nodes[0].URL())
	s.try(err)
	if err == nil && before.Format < firstRollingFormat {
		for _, node := range s.Nodes {
			node.Old = false
			node.Flags = append(node.Flags, "--trust-old-log")
		}
		killAll(s)
		return
	}
	for _, old := range []bool{false, true, false} {
		for _, node := range s.Nodes {
			node.Old = old
		}
		rollingRestart(s)
		if s.awaitWhole(); s.err != nil {
			return
		}
		s.nextRecord()
	}
	s.record.Planned = true
	s.try(s.holdFormat(false))
	s.during(func() {
		if api.Await(time.Minute, func() error {
			if now, err := api.GetStatus(s.Nodes[0].URL()); err != nil || now.Format == before.Format && now.Format < now.Servers[0].NewestFormat {
				return errors.New("the format has not risen")
			}
			return nil
		}) != nil {
			s.try(errors.New("the upgrade was never finalized"))
		}
	})
}

func (s *strike) holdFormat(hold bool) error {
	return api.Await(time.Minute, func() error {
		return api.Call(http.MethodPut, s.Nodes[0].URL()+"/v1/cluster/settings", time.Minute, map[string]bool{"hold_format": hold}, nil)
	})
}
