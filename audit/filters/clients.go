package filters

import (
	"context"
	"fmt"
	"log"
	"math"
	"math/rand"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/load"
	"trellis/audit/parallel"
)

const (
	insertBatch, changeBatch = 40, 6
	targetRecall             = 0.95
	patience                 = 20 * time.Second
)

// Clients write a collection that grows, so that its cells change, and search it with filters.
type Clients struct {
	Log    *history.Log
	Space  *history.Space
	AnyURL func() string // of the collection, at a random server

	// AllCalls adds scrolls, counts, deletes by filter, and Qdrant's API.
	AllCalls bool

	ledger  Ledger
	changes atomic.Int64
	mu      sync.Mutex
	recalls map[string][]float64 // of full replies, for each kind of filter
	tallies map[string]int       // of the calls that AllCalls adds
}

func (c *Clients) note(kind string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tallies[kind]++
}

// Run goes on until ctx is done, and returns how many full replies it has judged.
func (c *Clients) Run(ctx context.Context, writers int) (full int64) {
	c.ledger.Form, c.recalls, c.tallies = c.Space.Form, map[string][]float64{}, map[string]int{}
	settings := c.Space.Settings(history.Dim)
	settings["fields"] = object{"stamp": "integer", "shop": "keyword", "price": "integer", "tags": "integer"}
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if err := api.Call(http.MethodPut, c.AnyURL(), patience, settings, nil); err == nil {
			break
		}
	}
	parallel.AtMost(writers+2, writers+2, func(client int) {
		if client == writers+1 {
			c.keepListing(ctx)
			return
		}
		if client == writers {
			c.redeclare(ctx)
		}
		for own := []int(nil); ctx.Err() == nil; time.Sleep(30 * time.Millisecond) {
			own = c.step(own)
		}
	})
	for kind, recalls := range c.recalls {
		full += int64(len(recalls))
		mean, standardError := meanOf(recalls)
		figure := fmt.Sprintf("%d full replies to the filter %q had a recall of %.4f", len(recalls), kind, mean)
		if log.Print(figure); mean+3*standardError < targetRecall {
			c.Log.Mishap(history.PayloadPromise, figure)
		}
	}
	log.Printf("%d changes of payload were saved, among %d ids", c.changes.Load(), len(c.ledger.versions))
	if c.AllCalls {
		log.Print("also judged: ", c.tallies)
	}
	return full
}

func (c *Clients) keepListing(ctx context.Context) {
	for ; c.AllCalls && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if rand.Intn(10) == 0 {
			c.list(Everything)
		} else {
			c.list(filterFor(anyPayload()))
		}
	}
}

func meanOf(values []float64) (mean, standardError float64) {
	n, meanSquare := float64(len(values)), 0.0
	for _, x := range values {
		mean, meanSquare = mean+x/n, meanSquare+x*x/n
	}
	return mean, math.Sqrt(math.Max(meanSquare-mean*mean, 1/n) / n)
}

// redeclare keeps declaring a field and removing it, which must change no answer.
func (c *Clients) redeclare(ctx context.Context) {
	for turn := 0; ; turn++ {
		select {
		case <-ctx.Done():
			return
		case <-time.After(7 * time.Second):
		}
		fields := object{"colour": []any{"keyword", nil}[turn%2]}
		_ = api.Call(http.MethodPatch, c.AnyURL(), 5*time.Second, object{"fields": fields}, nil) // either outcome will do
	}
}

// step makes one write, with searches for the old and new states during and after it. It takes and returns
// the writer's live ids.
func (c *Clients) step(own []int) []int {
	call := []string{"upsert", "upsert", "payload", "payload", "payload", "delete"}[rand.Intn(6)]
	var ids []int
	if len(own) < changeBatch || rand.Intn(5) == 0 {
		for call = "upsert"; len(ids) < insertBatch; {
			ids = append(ids, c.ledger.NewID())
		}
	}
	for len(ids) < changeBatch {
		at := len(own) - 1 - rand.Intn(1<<rand.Intn(16))%len(own) // most often one that was written lately
		ids, own = append(ids, own[at]), append(own[:at], own[at+1:]...)
	}

	var states [][2]State
	var points []any
	for _, id := range ids {
		old, next := c.ledger.Last(id), State{}
		switch call {
		case "upsert":
			next = State{c.anyVector(), anyPayload()}
			points = append(points, object{"id": id, "vector": next.Vector, "payload": next.Payload})
		case "payload":
			p := anyPayload()
			set := object{"stamp": p.Stamp, "shop": p.Shop, "price": p.Price, "colour": p.Colour}
			if p.Price == 0 {
				set["price"] = nil
			}
			p.Tags, p.Padding = old.Payload.Tags, old.Payload.Padding
			next, points = State{old.Vector, p}, append(points, object{"id": id, "set": set})
		}
		states = append(states, [2]State{old, next})
		c.ledger.Send(id, next, c.Log.Now())
	}
	request := object{"points": points}
	if call == "delete" {
		request = object{"ids": ids}
	}

	parallel.AtMost(3, 3, func(i int) {
		if i < 2 {
			time.Sleep(time.Duration(rand.Intn(1<<rand.Intn(16))) * time.Microsecond)
			c.search(states[0][i])
		} else {
			own = append(own, c.end(call, ids, c.write(call, request, states, own))...)
		}
	})
	parallel.AtMost(4, 4, func(i int) { c.search(states[i/2][i%2]) })
	if filter := filterFor(states[0][rand.Intn(2)].Payload); c.AllCalls && (filter.Kind == "one point" || filter.Kind == "list") {
		c.list(filter)
	}
	return own
}

// write returns the outcome of each item. The others are the writer's other live ids.
func (c *Clients) write(call string, request object, states [][2]State, others []int) (outcomes []history.Outcome) {
	var reply struct{ Results []load.WriteResult }
	ofAll := history.Unknown
	switch way := rand.Intn(3); {
	case c.AllCalls && way == 0 && call != "payload":
		ofAll = c.qdrantWrite(call, request)
	case c.AllCalls && way == 1 && call == "delete":
		ofAll = c.deleteByFilter(states, others)
	case api.NotTaken(c.post(c.AnyURL()+"/"+call, request, &reply)):
		ofAll = history.Refused
	}
	for i := range states {
		if outcomes = append(outcomes, ofAll); len(reply.Results) == len(states) {
			outcomes[i] = reply.Results[i].Outcome
		}
	}
	return outcomes
}

// end returns those of a write's ids that are known to be live after it.
func (c *Clients) end(call string, ids []int, outcomes []history.Outcome) (live []int) {
	for i, id := range ids {
		outcome := outcomes[i]
		if outcome == history.Saved && call == "payload" {
			c.changes.Add(1)
		}
		if c.ledger.End(id, outcome, c.Log.Now()); outcome != history.Unknown && c.ledger.Last(id).Vector != nil {
			live = append(live, id)
		}
	}
	return live
}

func (c *Clients) post(url string, request object, reply any) error {
	return c.call(http.MethodPost, url, request, reply)
}

func (c *Clients) call(method, url string, request object, reply any) error {
	err := api.Call(method, url, patience, request, reply)
	switch api.StatusOf(err) {
	case http.StatusBadRequest, http.StatusNotFound, http.StatusInternalServerError:
		c.Log.Mishap(history.CodePromise, fmt.Sprintf("%s answered a valid request with %v", url, err))
	}
	return err
}

func (c *Clients) anyVector() *history.Vector {
	key := history.Key(rand.Int63n(1 << 40))
	if rand.Intn(50) == 0 {
		key = key.Outlier()
	}
	vector := c.Space.Vector(key)
	return &vector
}

// search filters by a state's payload, and asks for its vector or for any other.
func (c *Clients) search(like State) {
	if like.Vector == nil {
		like.Payload = anyPayload()
	}
	if like.Vector == nil || rand.Intn(3) == 0 {
		like.Vector = c.anyVector()
	}
	s := &Search{Filter: filterFor(like.Payload), Query: *like.Vector, K: []int{1, 10, 10, 10, 100}[rand.Intn(5)], Exact: rand.Intn(10) == 0, WithPayload: rand.Intn(2) == 0}
	request := object{"vector": s.Query, "filter": s.Filter.JSON, "k": s.K, "exact": s.Exact, "with_payload": s.WithPayload, "deadline_ms": 1000}
	url := c.AnyURL() + "/search"
	s.Sent = c.Log.Now()
	var err error
	if c.AllCalls && rand.Intn(3) == 0 {
		url, err = "Qdrant's API", c.qdrantSearch(s)
	} else {
		err = c.post(url, request, s)
	}
	if err != nil {
		return
	}
	s.Done = c.Log.Now()
	wrongs, recall := c.ledger.Judge(s)
	if len(wrongs) > 0 {
		c.Log.Mishap(history.PayloadPromise, fmt.Sprintf("%s [%.3f, %.3f] with %v, k %d and exact %t gave %d hits and partial %t. First of %d faults: %s",
			url, s.Sent.Seconds(), s.Done.Seconds(), s.Filter.JSON, s.K, s.Exact, len(s.Hits), s.Partial, len(wrongs), wrongs[0]))
	}
	if !s.Partial && !s.Exact {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.recalls[s.Filter.Kind] = append(c.recalls[s.Filter.Kind], recall)
	}
}
