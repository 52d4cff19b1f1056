// Package races runs the calls that write many points, writes by filter, `import --append`, feeds and named vectors, against other
// writers of the same ids. Each race is set up so that every order of its writes leaves the same points.
package races

import (
	"context"
	"fmt"
	"log"
	"math/rand"
	"net/http"
	"time"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/load"
	"trellis/audit/parallel"
)

const patience = 20 * time.Second

type object = map[string]any

// state is all of a point's payload.
type state string

const (
	absent   state = "absent"
	imported state = ""
	stale    state = "stale"
	fresh    state = "fresh"
	expired  state = "expired"
)

// Clients race on collections whose names begin with Prefix.
type Clients struct {
	Log         *history.Log
	Space       *history.Space
	Servers     []string
	Binary      api.Binary
	Dir, Prefix string
}

// track is the collection of one kind of race. Each round has new ids, so a write that lands late spoils no other.
type track struct {
	*Clients
	name string
	// inDoubt has the first ids of the rounds that can be judged only after the faults.
	inDoubt *[]int
}

// Run goes on until ctx is done.
func (c *Clients) Run(ctx context.Context) {
	kinds := []struct {
		name     string
		race     func(t track, firstID int) (contested int)
		pause    time.Duration
		settings any
	}{
		{"by-filter", track.raceByFilter, 200 * time.Millisecond, c.Space.Settings(history.Dim)},
		{"appends", track.raceAppend, time.Second, c.Space.Settings(history.Dim)},
		{"feeds", track.raceFeed, time.Second, c.Space.Settings(history.Dim)},
		{"together", track.raceTogether, 200 * time.Millisecond, namedSettings()},
		{"named", track.raceNamed, 200 * time.Millisecond, namedSettings()},
	}
	parallel.AtMost(len(kinds), len(kinds), func(i int) {
		t, contested := track{c, c.Prefix + kinds[i].name, new([]int)}, 0
		for ctx.Err() == nil && api.Call(http.MethodPut, t.anyURL(), patience, kinds[i].settings, nil) != nil {
			time.Sleep(100 * time.Millisecond)
		}
		// Faults may spoil every round, so a few more may follow them.
		for round, spare := 0, 50; spare > 0 && (ctx.Err() == nil || contested == 0); round++ {
			if contested += kinds[i].race(t, round*appendRows); ctx.Err() != nil {
				spare--
			}
			time.Sleep(kinds[i].pause)
		}
		t.settleNamed()
		if log.Printf("%d contested writes, and %d rounds in doubt, were judged in %s", contested, len(*t.inDoubt), t.name); contested == 0 {
			c.Log.Unstaged(1, "no write was contested in "+t.name)
		}
	})
}

func (t track) anyServer() string { return t.Servers[rand.Intn(len(t.Servers))] }
func (t track) anyURL() string    { return t.anyServer() + "/v1/collections/" + t.name }

func idsFrom(first, count int) (ids []int) {
	for len(ids) < count {
		ids = append(ids, first+len(ids))
	}
	return ids
}

// write puts some ids into a state, with new vectors, and returns those for which that was saved.
func (t track) write(ids []int, to state) (saved []int) {
	call, request := "/delete", object{"ids": ids}
	if to != absent {
		points := []object{}
		for _, id := range ids {
			points = append(points, object{"id": id, "vector": t.Space.Vector(history.Key(rand.Int31())), "payload": object{"state": to}})
		}
		call, request = "/upsert", object{"points": points}
	}
	var reply struct{ Results []load.WriteResult }
	_ = api.Call(http.MethodPost, t.anyURL()+call, patience, request, &reply) // no results, then
	for _, result := range reply.Results {
		if result.Outcome == history.Saved {
			saved = append(saved, int(result.ID))
		}
	}
	return saved
}

// read sorts some ids by their states. It returns nil if they cannot be read.
func (t track) read(ids []int) map[state][]int {
	var reply struct {
		Points []struct {
			ID      int
			Payload struct{ State state }
		}
	}
	if len(ids) == 0 || api.Await(patience, func() error {
		return api.Call(http.MethodPost, t.anyURL()+"/get", patience, object{"ids": ids}, &reply)
	}) != nil {
		return nil
	}
	byState, points := map[state][]int{}, reply.Points // which are in the order asked for
	for _, id := range ids {
		is := absent
		if len(points) > 0 && points[0].ID == id {
			is, points = points[0].Payload.State, points[1:]
		}
		byState[is] = append(byState[is], id)
	}
	return byState
}

// expect records a breach unless all the ids are in one state.
func (t track) expect(ids []int, wanted state, after string) {
	for is, some := range t.read(ids) {
		if is != wanted {
			t.Log.Mishap(1, fmt.Sprintf("after %s, %d ids of %s that were saved as %q were %q, such as %d", after, len(some), t.name, wanted, is, some[0]))
		}
	}
}
