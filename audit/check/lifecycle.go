package check

// This file checks promise 14. It turns each call on a transient collection into a claim about what
// the name meant at some moment of the call. claims.go then looks for an order that makes all true.
//
// Every name is checked once with no regard to ids, and then once for each id that was written. An
// order for the whole history would serve for each of those parts, so no breach is a false alarm.

import (
	"fmt"
	"net/http"
	"sort"
	"strings"

	"trellis/audit/history"
	"trellis/audit/parallel"
)

// The kinds of breach, named after the reply that could not be explained.
const (
	falseNotFound = "a 404 for a collection that existed"
	staleSchema   = "a 4xx by the wrong schema"
	staleAnswer   = "an answer from the wrong collection"
	staleSave     = "a save into the wrong collection"
	wrongChange   = "a create, import or drop that does not fit"
	lostWrite     = "a saved write that was lost"
	revivedID     = "an id that should have been gone"
	invalidReply  = "a reply that no collection could give"
)

// nameHistory is all the calls on one name.
type nameHistory struct {
	space  *history.Space
	calls  []*history.Call            // in the order sent
	makers []*history.Call            // the creates and imports; instance i was made by makers[i-1]
	writes map[uint64][]*history.Call // each id's upsert, and then its delete if it has one
}

type finding struct{ kind, text string }

func checkLifeCycles(r *run, v *Verdict) {
	if len(r.Calls) == 0 {
		return
	}
	sort.SliceStable(r.Calls, func(i, j int) bool { return r.Calls[i].Sent < r.Calls[j].Sent })
	byName, space := map[string]*nameHistory{}, history.NewSpace(r.Setup.Seed)
	for _, call := range r.Calls {
		if byName[call.Collection] == nil {
			byName[call.Collection] = &nameHistory{space: space, writes: map[uint64][]*history.Call{}}
		}
		byName[call.Collection].add(call)
	}
	names := sortedKeys(byName)
	findings := make([][]finding, len(names))
	parallel.OnEachCore(len(names), func(i int) { findings[i] = byName[names[i]].check() })

	kinds := map[string]int{}
	var harmed share
	for _, ofName := range findings {
		harmed.add(len(ofName) > 0)
		for _, f := range ofName {
			kinds[f.kind]++
			v.breach("%s: %s", f.kind, f.text)
		}
	}
	r.describeCalls(v)
	v.figure("names with a breach: %s", harmed)
	for _, kind := range sortedKeys(kinds) {
		v.figure("%d times %s", kinds[kind], kind)
	}
}

// describeCalls says how much was tried, and objects if so little succeeded that the run shows nothing.
func (r *run) describeCalls(v *Verdict) {
	acknowledged, undecided := map[history.Kind]int{}, map[history.Kind]int{}
	inFault := 0
	var failedInCalm share
	for _, call := range r.Calls {
		op := &history.Op{Sent: call.Sent, Done: call.Done}
		if call.Undecided() {
			undecided[call.Kind]++
		} else if call.Status == http.StatusOK && call.Outcome != history.Refused {
			acknowledged[call.Kind]++
			if call.ChangesName() && r.inFault(op) {
				inFault++
			}
		}
		if call.ChangesName() && !r.inFault(op) && !r.inGrace(op) {
			failedInCalm.add(call.Undecided())
		}
	}
	var counts []string
	for _, kind := range []history.Kind{history.Create, history.Import, history.Drop, history.Upsert, history.Delete} {
		counts = append(counts, fmt.Sprintf("%s %d and %d", kind, acknowledged[kind], undecided[kind]))
	}
	v.figure("%d calls; acknowledged and unknown: %s", len(r.Calls), strings.Join(counts, ", "))
	v.figure("%d creates, imports and drops were acknowledged during a fault; unknown outside faults: %s", inFault, failedInCalm)
	if acknowledged[history.Create]+acknowledged[history.Import] == 0 {
		v.breach("no collection was made, so the run shows nothing")
	}
}

func (h *nameHistory) add(call *history.Call) {
	h.calls = append(h.calls, call)
	switch call.Kind {
	case history.Create, history.Import:
		h.makers = append(h.makers, call)
	case history.Upsert, history.Delete:
		h.writes[call.ID] = append(h.writes[call.ID], call)
	}
}

func (h *nameHistory) check() (findings []finding) {
	var claims []claim
	for _, call := range h.calls {
		if call.Malformed {
			findings = append(findings, finding{invalidReply, fmt.Sprint(call, ": ", call.Error)})
		}
		if c := h.claimOf(call); c != nil {
			claims = append(claims, *c)
		}
	}
	timeline := newTimeline(claims)
	for _, i := range timeline.unexplained(claims, len(claims)) {
		findings = append(findings, finding{kindOf(claims[i]), h.evidence(claims[i].call, nil)})
		claims[i].meant, claims[i].excused = anything, claims[i].becomes == 0
	}
	var ids []uint64
	for id := range h.writes {
		ids = append(ids, id)
	}
	sort.Slice(ids, func(i, j int) bool { return ids[i] < ids[j] })
	for _, id := range ids {
		for i := range claims {
			claims[i].id = h.bearing(claims[i].call, id)
		}
		for _, i := range timeline.unexplained(claims, 1) {
			findings = append(findings, finding{h.kindForID(claims[i], id), fmt.Sprintf("id %d, by %s", id, h.evidence(claims[i].call, h.writes[id]))})
		}
	}
	return findings
}

// where returns the instances whose create or import passes a test.
func (h *nameHistory) where(test func(maker *history.Call) bool) (set meanings) {
	for i, maker := range h.makers {
		if test(maker) {
			set |= only(i + 1)
		}
	}
	return set
}

// claimOf says what a call shows about the name, if anything, with no regard to the ids that were written.
func (h *nameHistory) claimOf(call *history.Call) *claim {
	const anyCollection = anything &^ noCollection
	sameDim := h.where(func(maker *history.Call) bool { return call.Dim == 0 || maker.Dim == call.Dim })
	described := sameDim & h.where(func(maker *history.Call) bool { return maker.Tag == call.Tag })
	creates := call.Kind == history.Create || call.Kind == history.Import
	meant := func(set meanings) *claim { return &claim{call: call, meant: set} }

	switch ok := call.Status == http.StatusOK; {
	case creates && (ok || call.Undecided()):
		return &claim{call: call, meant: noCollection, becomes: described}
	case call.Kind == history.Drop && call.Undecided():
		return &claim{call: call, meant: anyCollection, becomes: noCollection}
	case call.Kind == history.Drop && ok:
		return &claim{call: call, meant: described, becomes: noCollection}
	case call.Undecided():
		return meant(sameDim)
	case creates && call.Status == http.StatusConflict:
		if h.importMayHoldName(call) {
			return nil
		}
		return meant(anyCollection)
	case call.Status == http.StatusNotFound && !creates, ok && call.Kind == history.Catalog && call.Tag == 0:
		return meant(noCollection)
	case call.Status == http.StatusBadRequest && (call.Kind == history.Upsert || call.Kind == history.Search):
		return meant(anyCollection &^ sameDim)
	case call.Status/100 == 4 && call.Status != http.StatusTooManyRequests:
		return meant(0) // the request was valid
	case !ok || call.Outcome == history.Refused || call.Partial && len(call.Hits) == 0:
		return nil
	case call.Kind == history.Describe || call.Kind == history.Catalog:
		return meant(described)
	}
	return meant(sameDim & h.where(func(maker *history.Call) bool { return h.couldAnswer(maker, call) }))
}

// importMayHoldName reports whether an import may have been under way during a call. An import holds
// the name before its collection appears.
func (h *nameHistory) importMayHoldName(call *history.Call) bool {
	return 0 != h.where(func(maker *history.Call) bool {
		return maker != call && maker.Kind == history.Import && underWay(maker, call)
	})
}

func underWay(other, during *history.Call) bool {
	return other.Sent <= during.Done && (other.Undecided() || other.Done >= during.Sent)
}

// couldAnswer reports whether every vector in a reply is one that an instance can have held, and
// whether the reply has the imported rows that it must.
func (h *nameHistory) couldAnswer(maker, call *history.Call) bool {
	vectorOf := func(id uint64) (history.Vector, bool) {
		if id < history.FirstWrittenID {
			return h.space.Truncated(maker.Tag.Row(id), maker.Dim), id < uint64(maker.Rows)
		}
		return h.space.Truncated(history.Key(id), maker.Dim), len(h.writes[id]) > 0
	}
	for _, item := range call.Items {
		if item.Found == 0 && item.ID >= uint64(maker.Rows) {
			continue
		}
		if vector, known := vectorOf(item.ID); !known || item.Found != history.PrintOf(vector[:maker.Dim]) {
			return false
		}
	}
	for _, hit := range call.Hits {
		asked := h.space.Truncated(history.Key(call.ID), call.Dim)
		if vector, known := vectorOf(hit.ID); !known || !alike(hit.Distance, asked.Distance(&vector)) {
			return false
		}
	}
	for i := 0; call.Page != nil && i < len(call.Page.IDs); i++ {
		if len(h.writes[call.Page.IDs[i]]) == 0 {
			return false
		}
	}
	short := call.Kind == history.Search && !call.Partial && len(call.Hits) < history.K
	return !short || maker.Rows < history.K
}

// bearing says what a call did to one id, or showed about it. A listing, and a search that lacks the
// id, are reads only while no write of that id is under way.
func (h *nameHistory) bearing(call *history.Call, id uint64) bearing {
	switch {
	case call.Outcome != "" && call.ID == id && call.Kind == history.Upsert:
		return stores
	case call.Outcome != "" && call.ID == id:
		return removes
	case call.Status != http.StatusOK:
		return unrelated
	}
	for _, item := range call.Items {
		if item.ID == id {
			return shown(item.Found != 0)
		}
	}
	for _, hit := range call.Hits {
		if hit.ID == id {
			return showsPresent
		}
	}
	sought := call.Kind == history.Search && call.ID == id && !call.Partial
	if !sought && (call.Page == nil || id > call.Page.Through) {
		return unrelated
	}
	for _, w := range h.writes[id] {
		if underWay(w, call) {
			return unrelated
		}
	}
	return shown(!sought && call.Page.Has(id))
}

func shown(present bool) bearing {
	if present {
		return showsPresent
	}
	return showsAbsent
}

func kindOf(c claim) string {
	switch {
	case c.meant == 0:
		return invalidReply
	case c.call.Status == http.StatusNotFound:
		return falseNotFound
	case c.call.Status == http.StatusBadRequest:
		return staleSchema
	case c.call.ChangesName():
		return wrongChange
	case c.call.Outcome == history.Saved:
		return staleSave
	}
	return staleAnswer
}

func (h *nameHistory) kindForID(c claim, id uint64) string {
	if c.id == showsPresent {
		return revivedID
	}
	if c.id == showsAbsent || h.writes[id][0].Outcome == history.Saved {
		return lostWrite // perhaps through a drop that a later reply shows not to have happened
	}
	return kindOf(c)
}

// evidence describes a call, the last few changes of the name before it, and some writes.
func (h *nameHistory) evidence(call *history.Call, writes []*history.Call) string {
	var changes []*history.Call
	for _, other := range h.calls {
		if other != call && other.ChangesName() && other.Sent <= call.Done && other.Status/100 != 4 {
			changes = append(changes, other)
		}
	}
	if len(changes) > 5 {
		changes = changes[len(changes)-5:]
	}
	text := call.String()
	for _, other := range append(changes, writes...) {
		text += fmt.Sprint("\n        ", other)
	}
	return text
}
