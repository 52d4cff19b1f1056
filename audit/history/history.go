// Package history defines the record of a run: what clients sent, what they got back, and what
// was done to the servers meanwhile. All times are on one monotonic clock, from the run's start.
package history

import (
	"fmt"
	"math"
	"sort"
	"time"
)

// Time is how long after the start of the run something happened.
type Time = time.Duration

// Never is later than anything in a run.
const Never = Time(math.MaxInt64 / 2)

// History is a whole run.
type History struct {
	Setup      Setup
	Ops        []*Op
	Calls      []*Call
	Restores   []Restore
	Faults     []Fault
	Layouts    []Layout
	Audits     []Audit
	Mishaps    []Mishap
	Intrusions []Intrusion
	Usages     []Usage
	Probes     []*Probe
	Estimates  []Estimate
	Pauses     []Pause
	Waits      []Wait
}

// Three of the numbered promises of docs/guarantees.md.
const (
	LifeCyclePromise = 14
	ExportPromise    = 16
	PayloadPromise   = 17
	ErasurePromise   = 18
)

// The audit's own numbers for what the other documents promise.
const (
	CountPromise = 21 + iota
	AccessPromise
	PlannedPromise
	CodePromise
	ListPromise
	ZonePromise
)

// More of the promises in PROMISE-LIST.md.
const (
	NothingWrittenPromise = 27
	OutcomesPromise       = 28
	LimitsPromise         = 29
	ReadyPromise          = 32
	RevivalPromise        = 38
	BudgetPromise         = 39
	SignalPromise         = 41
	TruthPromise          = 45
)

// Setup says what the run began with.
type Setup struct {
	Seed        int64
	Form        Form
	Started     time.Time // for finding a record's place in the servers' logs
	Servers     []string
	Collections []Collection
}

// Collection began with the ids 0 to Rows-1, each holding the vector whose key is its id.
type Collection struct {
	Name string
	Rows int
}

// Kind is the call that an Op made.
type Kind string

const (
	Upsert Kind = "upsert"
	Delete Kind = "delete"
	Get    Kind = "get"
	Search Kind = "search"
	Export Kind = "export" // its items are every id, as the file had it
	Count  Kind = "count"
	List   Kind = "ids"
)

// Outcome is how one item of a write ended.
type Outcome string

const (
	Saved   Outcome = "saved"
	Refused Outcome = "refused"
	Unknown Outcome = "unknown"
)

// Op is one request and its reply.
type Op struct {
	Kind       Kind
	Collection string
	Server     int
	Sent, Done Time
	Error      string `json:",omitempty"` // why there was no usable reply
	Malformed  bool   `json:",omitempty"` // the reply did not answer the request
	ReadBack   bool   `json:",omitempty"` // part of the sweep that ends a run
	Items      []Item `json:",omitempty"`
	Query      *Query `json:",omitempty"`
	Page       *Page  `json:",omitempty"`
	Count      int    `json:",omitempty"` // a collection's count, or the rows of an export
	Current    bool   `json:",omitempty"` // the count was called current
}

// Writes reports whether the call was an upsert or a delete.
func (op *Op) Writes() bool { return op.Kind == Upsert || op.Kind == Delete }

// Item is one id of an upsert, a delete or a get.
type Item struct {
	ID        uint64
	Vector    Key     `json:",omitempty"` // what an upsert sent
	Outcome   Outcome `json:",omitempty"`
	Reason    string  `json:",omitempty"`
	Found     Print   `json:",omitempty"` // what a get returned; zero if the id was absent
	Partition int     `json:",omitempty"` // NoPartition if the reply named none
}

// Page is all the ids that a listing had in the range from From to Through, inclusive.
type Page struct {
	From, Through uint64
	IDs           []uint64 `json:",omitempty"`
}

// Has reports whether the page lists an id.
func (p *Page) Has(id uint64) bool {
	at := sort.Search(len(p.IDs), func(i int) bool { return p.IDs[i] >= id })
	return at < len(p.IDs) && p.IDs[at] == id
}

// NoPartition stands for a partition that a reply did not name.
const NoPartition = -1

// Aim is why a search was made.
type Aim string

const (
	Own   Aim = "own"   // for the very vector that Target holds or once held
	Noisy Aim = "noisy" // for that vector plus a little noise
	Fresh Aim = "fresh" // for a vector that was never stored
	Hot   Aim = "hot"   // the same, but only to make a hot spot: its hits are checked, and not its recall
)

// K is how many neighbours a search asks for, unless it says otherwise.
const K = 10

// DefaultDeadline is the deadline of a search at default settings.
const DefaultDeadline = 50 * time.Millisecond

// Query is a search and its answer.
type Query struct {
	Aim      Aim
	Vector   Key
	Target   uint64 `json:",omitempty"`
	Deadline time.Duration
	Beam     int   `json:",omitempty"`
	OtherK   int   `json:",omitempty"` // what it asked for in place of K
	Hits     []Hit `json:",omitempty"`
	Partial  bool  `json:",omitempty"`
	Missing  []int `json:",omitempty"`
}

// K returns how many neighbours the search asked for.
func (q *Query) K() int {
	if q.OtherK != 0 {
		return q.OtherK
	}
	return K
}

// Hit is one result of a search.
type Hit struct {
	ID       uint64  `json:"id"`
	Distance float32 `json:"distance"`
}

// Full reports whether a search was answered and not marked partial.
func (op *Op) Full() bool { return op.Error == "" && !op.Query.Partial }

// Late reports whether a search ended after its deadline.
func (op *Op) Late() bool { return op.Done-op.Sent > op.Query.Deadline }

func (op *Op) String() string {
	return fmt.Sprintf("%s on %s via server %d [%.6f, %.6f]",
		op.Kind, op.Collection, op.Server, op.Sent.Seconds(), op.Done.Seconds())
}

// Fault is something done to some servers. It was wholly in force from Struck to Lifted.
type Fault struct {
	Name    string
	Servers []int
	Began   Time
	Struck  Time
	Lifted  Time
	Ended   Time  // the repair was complete: the processes ran and the network was whole
	Settled Time  // every replica served again
	Lost    []int `json:",omitempty"` // partitions known to have had no majority
	Severe  bool  `json:",omitempty"` // more than one server was affected
	Planned bool  `json:",omitempty"` // it is no failure, and has no grace period

	NoMetadata  bool  `json:",omitempty"` // no collection could be created, so the metadata had no majority
	Readdressed bool  `json:",omitempty"` // servers took each other's addresses, so a status may list two at one
	ZoneLost    bool  `json:",omitempty"` // a whole zone was down in the middle of a drain
	Down        []int `json:",omitempty"` // the partitions that stayed down while that zone was

	Forfeit *Span `json:",omitempty"` // two disks were lost, and the third replica may lack the writes of this span
}

// Span is a stretch of time.
type Span struct{ From, To Time }

func (f Fault) String() string {
	return fmt.Sprintf("%s of %v [%.3f, %.3f]", f.Name, f.Servers, f.Began.Seconds(), f.Ended.Seconds())
}

// Layout is where a server said that each partition's replicas were.
type Layout struct {
	At            Time
	Replicas      map[int][]string  // the servers' URLs, by partition
	Zones         map[string]string `json:",omitempty"` // by URL, of the servers that have one
	Probes        []int             `json:",omitempty"` // the partitions of collections that were created to see if that works, when a zone may be down
	ReadReplicas  int               `json:",omitempty"`
	Reassignments int               `json:",omitempty"` // vectors reassigned to new cells so far
}

// Audit is what `trellis check` said after the run.
type Audit struct {
	Collection  string
	Error       string `json:",omitempty"`
	Repaired    bool   `json:",omitempty"` // it found damage after a revival, which an export and an import then mended
	Live        int    `json:"live"`
	Dangling    int    `json:"dangling"`
	Unreachable int    `json:"unreachable"`
	Diverged    int    `json:"diverged_replicas"`
}

// Restore is an import of an exported file, on a cluster that was whole.
type Restore struct {
	Of      string // what kind of collection was exported
	Damage  string `json:",omitempty"` // what had been done to the file, if anything
	Error   string `json:",omitempty"` // why the import failed
	Exists  bool   // a collection was there afterwards
	Differs string `json:",omitempty"` // how that collection was unlike the original
}

// Mishap is a failure seen outside any reply, such as a server that died unprovoked.
type Mishap struct {
	At      Time
	Promise int
	What    string
	Gravity Gravity `json:",omitempty"`
}

// Gravity is what kind of finding a mishap is.
type Gravity string

const (
	Breach   Gravity = ""
	Miss     Gravity = "miss"     // a target of timeliness was not met
	Unstaged Gravity = "unstaged" // the audit did not bring about the fault or the load that it meant to
)

// Usage is the most that a server took of its machine during the run, in bytes, and its panics.
type Usage struct {
	Server            int
	Memory, Log, Disk int64
	Budget            int64    // its --memory
	Data              int64    // of all the vectors that the clients ever had stored at once, or more
	Panics            []string `json:",omitempty"`
}

// Pause is a time for which the recorder itself could not run or sync a file, and so a sign of a busy host.
type Pause struct{ At, For Time }

// Wait is a time for which clients went without something that is promised within a limit.
type Wait struct {
	Span
	Promise int
	What    string
	Limit   time.Duration
}

// Probe is a search in a collection of package datasets, which nobody writes.
type Probe struct {
	Op
	Sort  string // of the query
	Index int    // among the queries of that sort
}

// Estimate is what a server gave as the measured_recall of such a collection, after the probes.
type Estimate struct {
	Collection string
	Server     int
	Recall     float64
}

// Intrusion is a request that lacked the right, and was answered.
type Intrusion struct {
	At     Time
	What   string
	Denied bool
}
