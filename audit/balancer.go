package main

// This file is a client behind a load balancer: it goes only to servers that say that they are ready.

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

// readinessLag is how long /readyz may be wrong: a server takes 10 s to give up on a partition, and 3 s to give up on itself.
const readinessLag = 13 * time.Second

// view is what one server says of itself, and how it answers a search.
type view struct{ isReady, isFull, hasHits bool }

func (r *recording) viewOf(server string, query history.Vector) view {
	var reply struct {
		Hits    load.Hits
		Partial bool
	}
	isReady := api.Call(http.MethodGet, server+"/readyz", time.Second, nil, nil) == nil
	err := api.Call(http.MethodPost, server+"/v1/collections/"+r.loads[0].Collection+"/search", 2*time.Second, map[string]any{"vector": query, "deadline_ms": 1000}, &reply)
	return view{isReady, err == nil && !reply.Partial, len(reply.Hits) > 0}
}

// goToReady judges what such a client gets. It asks the other servers too, but only to learn what it could have got.
func (r *recording) goToReady(ctx context.Context) {
	if !r.balancer {
		return
	}
	nobody := &letdown{log: r.log, what: "no server was ready, though one gave full replies"}
	var useless []*letdown
	for server := range r.urls {
		useless = append(useless, &letdown{log: r.log, what: fmt.Sprintf("server %d was ready and found nothing, though another gave full replies", server)})
	}
	served := 0
	for views := make([]view, len(r.urls)); ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
		query := r.loads[0].Space.Vector(history.Key(rand.Int31()))
		parallel.AtMost(len(views), len(views), func(i int) { views[i] = r.viewOf(r.urls[i], query) })
		var some view
		for _, v := range views {
			if some.isReady, some.isFull = some.isReady || v.isReady, some.isFull || v.isFull; v.isReady && v.isFull {
				served++
			}
		}
		nobody.note(!some.isReady, some.isFull)
		for i, v := range views {
			useless[i].note(v.isReady && !v.hasHits, some.isFull)
		}
	}
	for _, l := range append(useless, nobody) {
		l.note(false, false)
	}
	log.Printf("%d full replies came from servers that were ready", served)
}

// letdown is an unbroken time for which the client gets nothing. Its span is from the first to the last full reply that it missed.
type letdown struct {
	log  *history.Log
	what string
	span history.Span
}

func (l *letdown) note(getsNothing, missesFullReply bool) {
	switch {
	case !getsNothing:
		if l.span.To > l.span.From {
			l.log.Add(history.Entry{Wait: &history.Wait{Span: l.span, Promise: history.ReadyPromise, What: l.what, Limit: readinessLag}})
		}
		l.span = history.Span{}
	case missesFullReply:
		if l.span.To = l.log.Now(); l.span.From == 0 {
			l.span.From = l.span.To
		}
	}
}
