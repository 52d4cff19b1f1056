package cluster

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"trellis/audit/api"
)

// Node is one server, through all its restarts.
type Node struct {
	Index     int
	Disk      *Disk
	Leaving   bool     // it is being drained, and so may exit
	Old       bool     // it is started with OldBinary
	Flags     []string // more arguments for its later starts
	joinList  *[]*Node
	peaks     peaks
	cluster   *Cluster
	listen    string
	advertise string
	process   atomic.Pointer[process] // nil while it is meant to be down
}

type process struct {
	*exec.Cmd
	exited chan struct{}
	proxy  io.Closer
}

// URL is where clients reach the server.
func (n *Node) URL() string { return n.cluster.scheme() + n.listen }

// Zone is the number of the server's zone, in a cluster that has zones.
func (n *Node) Zone() int {
	if n.cluster.Racks {
		return n.Index * n.cluster.Zones / n.cluster.Servers
	}
	return n.Index % n.cluster.Zones
}

// ID asks another server by what number the cluster now knows this one.
func (n *Node) ID(via string) (int, error) {
	status, err := api.GetStatus(via)
	for _, server := range status.Servers {
		if server.URL == n.cluster.scheme()+n.advertise {
			return server.ID, nil
		}
	}
	return 0, fmt.Errorf("server %d is not listed: %v", n.Index, err)
}

// Start runs the server, unless it is running.
func (n *Node) Start() error { return n.start(false) }

func (n *Node) start(bootstrapServer bool) error {
	if n.process.Load() != nil {
		return nil
	}
	log, err := os.OpenFile(n.Disk.root+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	fmt.Fprintln(log, "--- started by the audit")
	binary := n.cluster.Binary
	if n.Old {
		binary = n.cluster.OldBinary
	}
	if bootstrapServer {
		// A build from before this command refuses it, and founds a cluster without it.
		prepare := exec.Command(string(binary), "init", "--data", n.Disk.data())
		prepare.Stdout, prepare.Stderr = log, log
		_ = prepare.Run()
	}

	args := append(n.withOwnJoinList(n.arguments(bootstrapServer)), n.Flags...)
	p := &process{Cmd: n.command(string(binary), args...), exited: make(chan struct{})}
	p.Stdout, p.Stderr = log, log
	// With no marker, only the witnesses can notice an old disk. The caller's own variable comes later, and wins.
	p.Env = append(append([]string{"TRELLIS_MARKER_DIR=off"}, os.Environ()...), n.clockEnvironment()...)
	p.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := p.Start(); err != nil {
		return err
	}
	go func() {
		_ = p.Wait() // Died reports the status
		close(p.exited)
	}()
	if n.cluster.Proxied {
		p.proxy, err = n.cluster.Network.proxy(n)
	}
	n.process.Store(p)
	return err
}

func (n *Node) arguments(bootstrapServer bool) []string {
	c := n.cluster
	args := []string{"serve", "--data", n.Disk.data(), "--listen", n.listen, "--advertise", n.advertise,
		"--memory", c.Memory, "--threads", fmt.Sprint(c.Threads)}
	if c.TLS {
		args = append(args, "--tls", filepath.Join(c.certs(), host), "--keys", c.keys())
	} else {
		args = append(args, "--insecure")
	}
	if c.Zones > 0 {
		args = append(args, "--zone", fmt.Sprint("zone-", n.Zone()))
	}
	if len(c.Nodes) == 1 && !bootstrapServer {
		args = append(args, "--alone")
	}
	for _, other := range c.Nodes {
		if other != n && !bootstrapServer {
			args = append(args, "--join", other.advertise)
		}
	}
	return append(args, c.ServeArgs...)
}

// Address is the host and port at which the server listens.
func (n *Node) Address() string { return n.listen }

// SwapAddresses gives each of two servers, which must be down and Proxied, the address that the other advertised.
func (n *Node) SwapAddresses(other *Node) {
	n.advertise, other.advertise = other.advertise, n.advertise
}

// Signal sends the server a signal, if it is running.
func (n *Node) Signal(signal syscall.Signal) {
	if p := n.process.Load(); p != nil {
		_ = p.Process.Signal(signal) // fails only if it has exited
	}
}

// Kill is kill -9. It returns when the process is gone.
func (n *Node) Kill() {
	n.Signal(syscall.SIGKILL)
	if p := n.process.Swap(nil); p != nil {
		<-p.exited
		if p.proxy != nil {
			p.proxy.Close()
		}
	}
}

// Terminate asks a running server to stop. It returns an error unless that ends it cleanly, in time.
func (n *Node) Terminate() error { return n.StopBy(syscall.SIGTERM) }

// StopBy is Terminate, with any signal.
func (n *Node) StopBy(signal syscall.Signal) error {
	const patience = 30 * time.Second
	p := n.process.Load()
	n.Signal(signal)
	select {
	case <-p.exited:
	case <-time.After(patience):
	}
	if n.Kill(); !p.ProcessState.Success() {
		return fmt.Errorf("server %d did not stop cleanly within %v of signal %d: %s", n.Index, patience, signal, p.ProcessState)
	}
	return nil
}

// Died returns an error if the server has exited without being stopped.
func (n *Node) Died() error {
	if n.Leaving || !n.Exited() {
		return nil
	}
	return fmt.Errorf("server %d ended by itself: %s", n.Index, n.process.Load().ProcessState)
}

// Exited reports whether the server has exited without being stopped, even if it was free to.
func (n *Node) Exited() bool {
	if p := n.process.Load(); p != nil {
		select {
		case <-p.exited:
			return true
		default:
		}
	}
	return false
}

// owns reports whether the server has a file descriptor with the given target.
func (n *Node) owns(target string) bool {
	p := n.process.Load()
	if p == nil {
		return false
	}
	dir := fmt.Sprintf("/proc/%d/fd/", p.Process.Pid)
	descriptors, _ := os.ReadDir(dir) // none, if it has just exited
	for _, descriptor := range descriptors {
		if link, _ := os.Readlink(dir + descriptor.Name()); link == target {
			return true
		}
	}
	return false
}

// AwaitFrozen returns once every thread has obeyed a SIGSTOP.
func (n *Node) AwaitFrozen() error {
	return api.Await(time.Minute, func() error {
		threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", n.process.Load().Process.Pid))
		for _, thread := range threads {
			if status, err := os.ReadFile(thread); err == nil && !bytes.Contains(status, []byte("(stopped)")) {
				return fmt.Errorf("server %d has not stopped", n.Index)
			}
		}
		return err
	})
}
