// Package aliases checks that an alias is a linearizable register, as promise 14 says. Two clients race to
// switch one among some collections, while every server is asked where it leads.
package aliases

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/load"
	"trellis/audit/parallel"
)

const (
	// IDsApart is the distance between the first ids of neighbouring targets, so any id tells its collection.
	IDsApart = 1_000_000

	// An alias is given up after so many switches, or so many with an unknown outcome, which blunt the check.
	maxSwitches, maxUnknown = 40, 2

	switchers = 2
	patience  = 20 * time.Second
)

type object = map[string]any

// A search proves the alias as it goes, and each of its forms in another way. Other calls look it up first.
var kinds = []string{"upsert", "get", "scroll", "alias", "search", "search", "query", "search/batch", "with_payload", "exact", "max_distance", "has_id"}

var errNoSign = errors.New("the reply shows no target")

// Clients switch and use one alias after another.
type Clients struct {
	Log     *history.Log
	Space   *history.Space
	Servers []string
	Targets []string // collections whose ids begin at multiples of IDsApart
	Prefix  string   // of each alias
	Dir     string   // for the events of an alias that broke the promise

	mu      sync.Mutex
	tallies map[string]int
}

type alias struct {
	*Clients
	name              string
	events            []event
	written           map[uint64]event // saved upserts, whose targets are found afterwards
	switches, unknown int
	switched          chan struct{} // closed when the next switch is acknowledged
}

// Run keeps so many aliases in use until ctx is done.
func (c *Clients) Run(ctx context.Context, count int) {
	c.tallies = map[string]int{}
	parallel.AtMost(count, count, func(int) {
		var judging sync.WaitGroup
		defer judging.Wait()
		for ctx.Err() == nil {
			a := &alias{Clients: c, name: fmt.Sprint(c.Prefix, rand.Int63()), written: map[uint64]event{}, switched: make(chan struct{})}
			a.exercise(ctx)
			judging.Add(1)
			go func() {
				defer judging.Done()
				a.locateWrites()
				a.report()
			}()
		}
	})
	if log.Print("aliases: ", c.tallies); c.tallies["switches"] == 0 || c.tallies["reads"] == 0 {
		c.Log.Unstaged(history.LifeCyclePromise, "no alias was switched and used")
	}
}

func (a *alias) exercise(ctx context.Context) {
	inUse, stop := context.WithCancel(context.Background())
	defer stop()
	parallel.AtMost(len(a.Servers)+1, len(a.Servers)+1, func(server int) {
		if server == len(a.Servers) {
			parallel.AtMost(switchers, switchers, func(int) {
				for ctx.Err() == nil && a.change() {
					time.Sleep(time.Duration(rand.Intn(1<<rand.Intn(13))) * time.Millisecond)
				}
			})
			time.Sleep(2 * time.Second)
			stop()
		}
		for inUse.Err() == nil {
			a.mu.Lock()
			switched := a.switched
			a.mu.Unlock()
			a.use(a.Servers[server])
			select {
			case <-switched:
			case <-time.After(time.Duration(rand.Intn(100)) * time.Millisecond):
			}
		}
	})
}

func (c *Clients) anyServer() string { return c.Servers[rand.Intn(len(c.Servers))] }

// change switches or removes the alias, and reports whether it may be changed again.
func (a *alias) change() bool {
	server := a.anyServer()
	e, url := event{"switch via " + server, true, rand.Intn(len(a.Targets)), a.Log.Now(), history.Never}, server+"/v1/aliases/"+a.name
	var err error
	switch choice := rand.Intn(8); {
	case choice == 0:
		e.target, err = nowhere, api.Call(http.MethodDelete, url, patience, nil, nil)
	case choice <= 2:
		actions := []object{{"delete_alias": object{"alias_name": a.name}}, {"create_alias": object{"alias_name": a.name, "collection_name": a.Targets[e.target]}}}
		err = api.Call(http.MethodPost, server+"/collections/aliases", patience, object{"actions": actions}, nil)
	default:
		err = api.Call(http.MethodPut, url, patience, object{"collection": a.Targets[e.target]}, nil)
	}
	done := a.Log.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case api.NeverSent(err), api.NotTaken(err) && strings.Contains(err.Error(), "still being switched"):
		return true
	case err == nil:
		close(a.switched)
		e.done, a.switches, a.switched = done, a.switches+1, make(chan struct{})
		a.tallies["switches"]++
	case api.StatusOf(err) == http.StatusNotFound && e.target == nowhere:
		e.done, e.isSwitch = done, false
	default:
		a.objectTo(e.what, err)
		e.what, a.unknown = fmt.Sprint(e.what, " (", err, ")"), a.unknown+1
		a.tallies["unknown switches"]++
	}
	a.events = append(a.events, e)
	return a.switches < maxSwitches && a.unknown < maxUnknown
}

func (a *alias) objectTo(what string, err error) {
	switch api.StatusOf(err) {
	case http.StatusBadRequest, http.StatusNotFound, http.StatusConflict, http.StatusInternalServerError:
		a.Log.Mishap(history.CodePromise, fmt.Sprintf("for %s, a valid %s got %v", a.name, what, err))
	}
}

// use makes one request through the alias.
func (a *alias) use(server string) {
	kind := kinds[rand.Intn(len(kinds))]
	e, id := event{what: kind + " via " + server, sent: a.Log.Now()}, history.FirstWrittenID+uint64(rand.Int63n(1<<50))
	var err error
	e.target, err = a.ask(kind, server, id)
	e.done = a.Log.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case api.StatusOf(err) == http.StatusNotFound:
		e.target = nowhere
	case err == errNoSign:
		a.tallies["replies with no target"]++
		return
	case err != nil:
		a.objectTo(e.what, err)
		a.tallies[fmt.Sprint("failures with status ", api.StatusOf(err))]++
		return
	case kind == "upsert":
		a.written[id] = e
		a.tallies["saved writes"]++
		return
	}
	a.events = append(a.events, e)
	a.tallies["reads"]++
}

// ask returns the target that a reply shows. For an upsert it says only whether that was saved.
func (a *alias) ask(kind, server string, id uint64) (target int, err error) {
	type points []struct{ ID uint64 }
	var reply struct {
		Hits, Points points
		Result       struct{ Points points }
		Results      []struct {
			load.WriteResult
			Hits points
		}
		Collection string
	}
	vector := a.Space.Vector(history.Key(rand.Int31()))
	method, url, request := http.MethodPost, server+"/v1/collections/"+a.name+"/"+kind, any(nil)
	var firsts []int
	for target := range a.Targets {
		firsts = append(firsts, target*IDsApart+rand.Intn(100))
	}
	search := object{"vector": vector, "deadline_ms": 1000}
	searchWith := func(field string, value any) {
		url, request, search[field] = server+"/v1/collections/"+a.name+"/search", search, value
	}
	switch kind {
	case "upsert":
		request = object{"points": []object{{"id": id, "vector": vector}}}
	case "search":
		request = search
	case "search/batch":
		request = object{"searches": []object{search}}
	case "with_payload", "exact":
		searchWith(kind, true)
	case "max_distance":
		searchWith(kind, 1e30)
	case "has_id":
		searchWith("filter", object{"must": object{kind: firsts}})
	case "get":
		request = object{"ids": firsts}
	case "scroll":
		request = object{"limit": 1, "deadline_ms": 1000}
	case "query":
		url, request = server+"/collections/"+a.name+"/points/query?timeout=1", object{"query": vector}
	case "alias":
		method, url = http.MethodGet, server+"/v1/aliases/"+a.name
	}
	if err := api.Call(method, url, patience, request, &reply); err != nil || len(reply.Results) == 1 && reply.Results[0].Outcome == history.Saved {
		return 0, err
	}
	for _, result := range reply.Results {
		reply.Hits = append(reply.Hits, result.Hits...)
	}
	for _, p := range append(append(reply.Hits, reply.Points...), reply.Result.Points...) {
		if p.ID < history.FirstWrittenID {
			return int(p.ID / IDsApart), nil
		}
	}
	for target, name := range a.Targets {
		if reply.Collection == name {
			return target, nil
		}
	}
	return 0, errNoSign
}

// locateWrites finds the one collection that has each saved upsert, which makes that a read of the alias.
func (a *alias) locateWrites() {
	ids, copies := []uint64{}, map[uint64]int{}
	for id := range a.written {
		ids = append(ids, id)
	}
	for target := 0; target < len(a.Targets) && len(ids) > 0; target++ {
		var reply load.GetReply
		err := api.Await(5*time.Minute, func() error {
			return api.Call(http.MethodPost, a.anyServer()+"/v1/collections/"+a.Targets[target]+"/get", patience, object{"ids": ids}, &reply)
		})
		if err != nil {
			a.Log.Mishap(1, fmt.Sprintf("the writes through %s could not be read back: %v", a.name, err))
			return
		}
		for _, p := range reply.Points {
			e := a.written[uint64(p.ID)]
			e.target = target
			a.events = append(a.events, e)
			copies[uint64(p.ID)]++
		}
	}
	for id, e := range a.written {
		if copies[id] != 1 {
			a.Log.Mishap(1, fmt.Sprintf("id %d was saved through %s by the %s, and is in %d collections", id, a.name, e, copies[id]))
		}
	}
}

func (a *alias) report() {
	switch judge(a.events) {
	case porcupine.Unknown:
		a.Log.Unstaged(history.LifeCyclePromise, "the calls on "+a.name+" could not be judged in time")
	case porcupine.Illegal:
		var text strings.Builder
		for _, e := range a.events {
			fmt.Fprintln(&text, e)
		}
		if err := os.WriteFile(filepath.Join(a.Dir, a.name+".txt"), []byte(text.String()), 0o644); err != nil {
			log.Print(err)
		}
		a.Log.Mishap(history.LifeCyclePromise, "no order of an alias's switches explains the replies in "+a.name+".txt")
	}
}
