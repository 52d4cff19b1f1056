// Package lifecycle is the recorder for collections that are created, imported and dropped while
// clients use them through every server. It judges nothing.
package lifecycle

import (
	"context"
	"fmt"
	"math/rand"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/parallel"
)

const (
	// A name is given up after this many creates, imports and drops, or this many with an unknown end.
	// An unknown drop excuses a loss at any later time, so many of them would blunt the check.
	maxChanges   = 30
	maxUndecided = 5

	owners         = 2 // clients that race to change one name
	usersPerServer = 2
	userPause      = 150 * time.Millisecond // the mean
	lingering      = 2 * time.Second        // how long a name is still used after its last change

	// How often, and how far apart, the last drop of a name is tried on a cluster that is whole.
	lastDrops     = 8
	lastDropPause = 5 * time.Second
)

// Clients are all the clients of transient collections.
type Clients struct {
	Log     *history.Log
	Space   *history.Space
	Servers []string
	Binary  api.Binary
	Dir     string // for files to import
	Prefix  string // of every name

	names, tags, ids atomic.Int64 // how many of each have been used
	finishing        atomic.Bool  // the faults are over
	retiring         sync.WaitGroup
}

// name is one name in use. What it remembers only aims the clients: no check relies on it.
type name struct {
	*Clients
	name string

	mu                 sync.Mutex
	exists             bool
	dim                int
	changes, undecided int
	changed            chan struct{} // closed when the next change is acknowledged
	written            []uint64      // every id that was sent in an upsert
	deletable          []uint64      // saved, and not yet sent in a delete
}

// Run keeps the given number of names in use until ctx is done. Finish must follow.
func (c *Clients) Run(ctx context.Context, names int) {
	parallel.AtMost(names, names, func(int) {
		for ctx.Err() == nil {
			n := &name{Clients: c, name: fmt.Sprint(c.Prefix, c.names.Add(1)), dim: dims[0], changed: make(chan struct{})}
			n.exercise(ctx)
			c.retiring.Add(1)
			go func() {
				defer c.retiring.Done()
				n.retire()
			}()
		}
	})
}

// Finish waits until every name has been read back and dropped. The faults must be over.
func (c *Clients) Finish() {
	c.finishing.Store(true)
	c.retiring.Wait()
}

// exercise changes the name until it is worn out. Meanwhile each server has clients of its own, so
// that both sides of a split network are always asked.
func (n *name) exercise(ctx context.Context) {
	inUse, stop := context.WithCancel(context.Background())
	users := usersPerServer * len(n.Servers)
	parallel.AtMost(users+1, users+1, func(i int) {
		if i < users {
			n.keepUsing(inUse, i%len(n.Servers))
			return
		}
		parallel.AtMost(owners, owners, func(int) { n.keepChanging(ctx) })
		time.Sleep(lingering)
		stop()
	})
}

// keepChanging drops the collection after a while, and mostly makes another at once.
func (n *name) keepChanging(ctx context.Context) {
	for ctx.Err() == nil {
		n.mu.Lock()
		worn, exists := n.changes >= maxChanges || n.undecided >= maxUndecided, n.exists
		n.mu.Unlock()
		if worn {
			return
		}
		server := rand.Intn(len(n.Servers))
		if exists {
			sleep(ctx, time.Duration(rand.Int63n(int64(8*time.Second))))
			if rand.Intn(8) > 0 { // and else a create meets a name that is taken
				if n.note(n.drop(server)).Undecided() {
					continue
				}
			}
		}
		if rand.Intn(4) == 0 {
			sleep(ctx, time.Duration(rand.Int63n(int64(time.Second))))
			server = rand.Intn(len(n.Servers))
		}
		if rand.Intn(4) == 0 {
			n.note(n.importRows(server))
		} else {
			n.note(n.create(server))
		}
		time.Sleep(100 * time.Millisecond) // a server that is down fails a call at once
	}
}

// note remembers what a create, import or drop did, and wakes the users if it was acknowledged.
func (n *name) note(call *history.Call) *history.Call {
	n.mu.Lock()
	defer n.mu.Unlock()
	if call.Status == neverSent {
		return call
	}
	n.changes++
	if call.Undecided() {
		n.undecided++
	}
	n.exists = call.Kind != history.Drop || call.Undecided()
	if call.Status == http.StatusOK {
		if call.Kind != history.Drop {
			n.dim = call.Dim
		}
		close(n.changed)
		n.changed = make(chan struct{})
	}
	return call
}

// keepUsing makes one call after another through one server, and one straight after each change.
func (n *name) keepUsing(ctx context.Context, server int) {
	for ctx.Err() == nil {
		n.mu.Lock()
		changed, dim := n.changed, n.dim
		n.mu.Unlock()
		if rand.Intn(6) == 0 {
			dim = dims[rand.Intn(len(dims))]
		}
		n.use(server, dim)
		select {
		case <-changed:
		case <-time.After(time.Duration(rand.ExpFloat64() * float64(userPause))):
		}
	}
}

func (n *name) use(server, dim int) {
	switch choice := rand.Intn(20); {
	case choice < 5:
		id := history.FirstWrittenID + uint64(n.ids.Add(1))
		n.remember(&n.written, id)
		if n.upsert(server, id, dim).Outcome == history.Saved {
			n.remember(&n.deletable, id)
		}
	case choice < 6:
		if id, ok := n.takeDeletable(); ok {
			n.delete(server, id)
		}
	case choice < 11:
		n.get(server, n.recent(10))
	case choice < 16:
		ids := n.recent(10)
		n.search(server, ids[rand.Intn(len(ids))], dim)
	case choice < 17:
		n.list(server)
	case choice < 19:
		n.describe(server)
	default:
		n.catalog(server)
	}
}

func (n *name) remember(ids *[]uint64, id uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	*ids = append(*ids, id)
}

func (n *name) takeDeletable() (id uint64, ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if last := len(n.deletable) - 1; last >= 0 {
		id, ok, n.deletable = n.deletable[last], true, n.deletable[:last]
	}
	return id, ok
}

// recent returns the ids last written, up to the given number, and a row that every import has.
func (n *name) recent(limit int) []uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	ids := n.written
	if len(ids) > limit {
		ids = ids[len(ids)-limit:]
	}
	return append([]uint64{uint64(rand.Intn(importSizes[0]))}, ids...)
}

// retire waits until the cluster is whole, reads every id back, and drops the collection. A name
// that can then be neither read nor dropped is stuck, which is a finding.
func (n *name) retire() {
	read, err := false, ""
	for tries := 0; tries < lastDrops; time.Sleep(lastDropPause) {
		if api.Healthy(n.Servers) != nil && !n.finishing.Load() {
			continue
		}
		server := rand.Intn(len(n.Servers))
		if !read {
			call := n.get(server, n.recent(len(n.written)))
			read, err = answered(call), fmt.Sprint(call, ": ", call.Error)
		}
		if read {
			n.describe(server)
			call := n.drop(server)
			if err = fmt.Sprint(call, ": ", call.Error); answered(call) {
				return
			}
		}
		tries++
	}
	n.Log.Mishap(history.LifeCyclePromise, fmt.Sprintf("%d times on a whole cluster, a name could not be read back and dropped: %s", lastDrops, err))
}

func answered(call *history.Call) bool {
	return call.Status == http.StatusOK || call.Status == http.StatusNotFound
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
