package filters

import (
	"fmt"
	"math/rand"
	"strings"
	"sync/atomic"
)

type object = map[string]any

// Filter is a filter as it is sent, and what it means.
type Filter struct {
	Kind  string
	JSON  object
	Holds func(*Payload) bool
}

var stamps atomic.Uint32

// anyPayload has one of a few large shops, or of many that have only a point or two.
func anyPayload() Payload {
	p := Payload{
		Stamp:   int32(stamps.Add(1) * 0x9e3779b1), // distinct, and in no order
		Shop:    fmt.Sprint("shop-", rand.Intn(1<<rand.Intn(13))),
		Tags:    [2]int{rand.Intn(20), rand.Intn(500)},
		Colour:  fmt.Sprint("colour-", rand.Intn(6)),
		Padding: strings.Repeat("x", rand.Intn(1<<rand.Intn(12))),
	}
	if rand.Intn(20) > 0 {
		p.Price = 1 + rand.Intn(1000)
	}
	return p
}

func equals(key string, value any) object {
	return object{"key": key, "match": object{"value": value}}
}

// filterFor returns one of several kinds of filter, which most often matches the given payload.
func filterFor(like Payload) Filter {
	width := 1 << rand.Intn(10)
	shop, colour, tag := equals("shop", like.Shop), equals("colour", like.Colour), equals("tags", like.Tags[1])
	price := object{"key": "price", "range": object{"gte": like.Price, "lt": like.Price + width}}
	hasPrice := func(p *Payload) bool { return p.Price != 0 && like.Price <= p.Price && p.Price < like.Price+width }
	hasTag := func(p *Payload) bool { return p.Tags[0] == like.Tags[1] || p.Tags[1] == like.Tags[1] }
	kinds := []Filter{
		{"one point", object{"must": equals("stamp", like.Stamp)}, func(p *Payload) bool { return p.Stamp == like.Stamp }},
		{"keyword", object{"must": shop}, func(p *Payload) bool { return p.Shop == like.Shop }},
		{"range", object{"must": price}, hasPrice},
		{"list", object{"must": tag}, hasTag},
		{"either", object{"should": []any{tag, object{"is_empty": object{"key": "price"}}}}, func(p *Payload) bool { return hasTag(p) || p.Price == 0 }},
		{"all but", object{"must_not": shop}, func(p *Payload) bool { return p.Shop != like.Shop }},
		{"undeclared", object{"must": colour}, func(p *Payload) bool { return p.Colour == like.Colour }},
		{"both", object{"must": []any{price, colour}}, func(p *Payload) bool { return hasPrice(p) && p.Colour == like.Colour }},
	}
	return kinds[rand.Intn(len(kinds))]
}
