package races

import (
	"fmt"
	"math/rand"
	"net/http"
	"time"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/parallel"
)

const feedIDs, eventsPerID, consumers = 20, 6, 8

// event is one versioned write.
type event struct {
	call    string
	request object
}

// raceFeed has several consumers replay a shuffled feed, in which every event comes twice. Each sends its events until
// they are saved or stale, and every id must then be as its newest version has it. It returns how many were stale.
func (t track) raceFeed(firstID int) (contested int) {
	var feed []event
	newest := map[state][]int{}
	for _, id := range idsFrom(firstID, feedIDs) {
		is := absent
		for version := 0; version < eventsPerID; version++ {
			var next event
			next, is = t.nextEvent(id, version, is)
			feed = append(feed, next, next)
		}
		newest[is] = append(newest[is], id)
	}
	rand.Shuffle(len(feed), func(i, j int) { feed[i], feed[j] = feed[j], feed[i] })
	for until := time.Now().Add(patience); len(feed) > 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(until) {
			return 0
		}
		ends := make([]string, len(feed))
		parallel.AtMost(consumers, len(feed), func(i int) { ends[i] = t.deliver(feed[i]) })
		var again []event
		for i, end := range ends {
			if end == "stale" {
				contested++
			} else if end != "saved" {
				again = append(again, feed[i])
			}
		}
		feed = again
	}
	for is, ids := range newest {
		t.expect(ids, is, "a shuffled feed")
	}
	return contested
}

// nextEvent changes an id at the source, and returns the state that it leaves.
func (t track) nextEvent(id, version int, was state) (event, state) {
	is := state(fmt.Sprint("version ", version))
	point := object{"id": id, "version": version}
	switch kind := rand.Intn(3); {
	case kind == 0:
		return event{"/delete", object{"ids": []int{id}, "versions": []int{version}}}, absent
	case kind == 1 && was != absent:
		point["set"] = object{"state": is}
		return event{"/payload", object{"points": []object{point}}}, is
	}
	point["vector"], point["payload"] = t.Space.Vector(history.Key(rand.Int31())), object{"state": is}
	return event{"/upsert", object{"points": []object{point}}}, is
}

// deliver returns the code of an event's result, or else its outcome.
func (t track) deliver(e event) string {
	var reply struct {
		Results []struct{ Outcome, Code string }
	}
	if api.Call(http.MethodPost, t.anyURL()+e.call, patience, e.request, &reply) != nil {
		return "unknown"
	}
	if code := reply.Results[0].Code; code != "" {
		return code
	}
	return reply.Results[0].Outcome
}
