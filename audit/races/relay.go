package races

import (
	"io"
	"net"
	"sync"
	"time"
)

// deafAfter is more bytes than an import sends before its first rows.
const deafAfter = 16 << 10

// relay is a TCP proxy. A faulty one goes deaf once: from the first rows on it drops replies, until its connections are broken.
type relay struct {
	net.Listener
	mu          sync.Mutex
	isFaulty    bool
	sent        int
	deafSince   time.Time
	connections []net.Conn
}

func newRelay(server string, isFaulty bool) (*relay, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	r := &relay{Listener: listener, isFaulty: isFaulty}
	go func() {
		for front, err := r.Accept(); err == nil; front, err = r.Accept() {
			go r.serve(front, server)
		}
	}()
	return r, nil
}

func (r *relay) serve(front net.Conn, server string) {
	defer front.Close()
	back, err := net.Dial("tcp", server)
	if err != nil {
		return
	}
	r.mu.Lock()
	r.connections = append(r.connections, front)
	r.mu.Unlock()
	go func() {
		defer back.Close()
		_, _ = io.Copy(gate{back, r.passesRequest}, front) // either end learns of an error as the connection closes
	}()
	_, _ = io.Copy(gate{front, r.passesReply}, back)
}

func (r *relay) passesRequest(bytes int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sent += bytes; r.isFaulty && r.sent > deafAfter {
		r.isFaulty, r.deafSince = false, time.Now()
	}
	return true
}

func (r *relay) passesReply(int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.deafSince.IsZero()
}

func (r *relay) breakIfDeafFor(long time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.deafSince.IsZero() && time.Since(r.deafSince) >= long {
		for _, connection := range r.connections {
			connection.Close()
		}
		r.deafSince = time.Time{}
	}
}

// gate drops the bytes that do not pass.
type gate struct {
	to     io.Writer
	passes func(bytes int) bool
}

func (g gate) Write(bytes []byte) (int, error) {
	if !g.passes(len(bytes)) {
		return len(bytes), nil
	}
	return g.to.Write(bytes)
}
