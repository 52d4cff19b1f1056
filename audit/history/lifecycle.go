package history

// This file defines the record of collections that are created and dropped during a run. A name
// means one collection after another, and each of those is called an instance of the name.

import (
	"fmt"
	"math"
	"strings"
)

// The calls that only the clients of such collections make.
const (
	Create   Kind = "create"
	Import   Kind = "import"
	Drop     Kind = "drop"
	Describe Kind = "describe"
	Catalog  Kind = "catalog" // the list of all collections, of which one name's entry is recorded
)

// TransientRole is part of the name of every collection that is created and dropped during a run.
const TransientRole = "transient-"

// ProbeRole is part of the name of a collection that is created only to see whether that can be done.
const ProbeRole = TransientRole + "probe-"

// IsTransient reports whether a collection is one of those.
func IsTransient(name string) bool { return strings.Contains(name, TransientRole) }

// Tag identifies one create or import within a run, and so the instance that it may make. It is
// sent in the last digits of target_recall, so every description of a collection reveals its tag.
type Tag int

const (
	untaggedRecall = 0.9
	recallPerTag   = 1e-6
)

// Recall is the target_recall that carries the tag.
func (t Tag) Recall() float64 { return untaggedRecall + float64(t)*recallPerTag }

// TagOf undoes Recall.
func TagOf(recall float64) Tag { return Tag(math.Round((recall - untaggedRecall) / recallPerTag)) }

// Row names the vector that an import gives to a row, which differs for every import.
func (t Tag) Row(row uint64) Key { return Key(t)<<20 | Key(row) }

// FirstWrittenID is above the ids of all imported rows. Each id from here on is upserted at most
// once, with the vector whose key is that id, and deleted at most once.
const FirstWrittenID = uint64(1) << 39

// Truncated returns the first dim components of a key's vector, and zeros for the rest.
func (s *Space) Truncated(key Key, dim int) (v Vector) {
	whole := s.Vector(key)
	copy(v[:dim], whole[:])
	return v
}

// Call is one request about a transient collection, and its reply.
type Call struct {
	Kind       Kind
	Collection string
	Server     int
	Sent, Done Time
	Status     int    `json:",omitempty"` // the HTTP status, or zero if no usable reply came
	Error      string `json:",omitempty"`
	Malformed  bool   `json:",omitempty"`

	Tag  Tag    `json:",omitempty"` // what a create or import sent, or else what the reply described
	Dim  int    `json:",omitempty"` // of the settings that go with Tag, or of the vector sent
	Rows int    `json:",omitempty"` // of an import
	ID   uint64 `json:",omitempty"` // the id that was written, or whose vector a search was for

	Outcome Outcome `json:",omitempty"` // of an upsert or a delete
	Items   []Item  `json:",omitempty"` // of a get
	Hits    []Hit   `json:",omitempty"`
	Partial bool    `json:",omitempty"`
	Page    *Page   `json:",omitempty"`
}

// ChangesName reports whether the call was a create, an import or a drop.
func (c *Call) ChangesName() bool { return c.Kind == Create || c.Kind == Import || c.Kind == Drop }

// Undecided reports whether the call may take effect once, at any later time. For a create, an import
// or a drop that is so after every 5xx, and whenever no reply came.
func (c *Call) Undecided() bool {
	return c.Outcome == Unknown || c.ChangesName() && (c.Status == 0 || c.Status >= 500)
}

func (c *Call) String() string {
	text := fmt.Sprintf("%s on %s via server %d [%.6f, %.6f] status %d", c.Kind, c.Collection, c.Server, c.Sent.Seconds(), c.Done.Seconds(), c.Status)
	if c.Tag != 0 {
		text += fmt.Sprint(", instance ", c.Tag)
	}
	if c.Dim != 0 {
		text += fmt.Sprint(", dim ", c.Dim)
	}
	if c.ID != 0 {
		text += fmt.Sprint(", id ", c.ID)
	}
	if c.Outcome != "" {
		text += ", " + string(c.Outcome)
	}
	return text
}
