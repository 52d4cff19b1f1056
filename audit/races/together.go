package races

import (
	"fmt"
	"math/rand"
	"net/http"
	"sync/atomic"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/parallel"
)

const overwritesPerRound, togetherReaders = 8, 2

// raceTogether has one client overwrite a point with rising numbers, while others read it by gets and by each of its
// vectors. No read may show less than an earlier get did, and neither may a get or a search after one by the same vector.
// Searches by different vectors are not compared, since before format 10 they may differ until the write is saved.
func (t track) raceTogether(id int) (contested int) {
	var isOver atomic.Bool
	var judged atomic.Int64
	parallel.AtMost(1+togetherReaders, 1+togetherReaders, func(client int) {
		if client == 0 {
			// A write whose outcome is unknown could take effect after a later one.
			for number := 1; number <= overwritesPerRound && t.writeNumber(id, number); number++ {
			}
			isOver.Store(true)
			return
		}
		for shown := map[string]int{}; !isOver.Load(); {
			by := append([]string{"a get"}, vectorNames...)[rand.Intn(1+len(vectorNames))]
			number, isRead := t.readNumber(id, by)
			for earlier, least := range shown {
				if isRead && number < least && (by == earlier || by == "a get" || earlier == "a get") {
					t.Log.Mishap(3, fmt.Sprintf("in %s, id %d was write %d by %s, and later write %d by %s", t.name, id, least, earlier, number, by))
					return
				}
			}
			if isRead {
				shown[by] = number
				judged.Add(1)
			}
		}
	})
	t.write([]int{id}, absent)
	return int(judged.Load())
}

// writeNumber reports whether the write was saved.
func (t track) writeNumber(id, number int) bool {
	vectors := object{}
	for _, name := range vectorNames {
		vectors[name] = t.Space.Vector(history.Key(rand.Int31()))
	}
	point := object{"id": id, "vectors": vectors, "payload": object{"number": number, "round": id}}
	var reply struct{ Results []struct{ Outcome string } }
	err := api.Call(http.MethodPost, t.anyURL()+"/upsert", patience, object{"points": []object{point}}, &reply)
	return err == nil && len(reply.Results) == 1 && reply.Results[0].Outcome == "saved"
}

// readNumber gives 0 for an absent point. A read that fails or is partial shows nothing.
func (t track) readNumber(id int, by string) (number int, isRead bool) {
	call, request := "/get", object{"ids": []int{id}}
	if by != "a get" {
		ofRound := object{"must": object{"key": "round", "match": object{"value": id}}}
		if rand.Intn(2) == 0 {
			ofRound = object{"must": object{"has_id": []int{id}}}
		}
		call, request = "/search", object{"using": by, "vector": history.Vector{}, "filter": ofRound, "exact": true, "with_payload": true, "deadline_ms": 5000}
	}
	type point struct{ Payload struct{ Number int } }
	var reply struct {
		Points, Hits []point
		Partial      bool
	}
	if api.Call(http.MethodPost, t.anyURL()+call, patience, request, &reply) != nil || reply.Partial {
		return 0, false
	}
	for _, one := range append(reply.Points, reply.Hits...) {
		return one.Payload.Number, true
	}
	// A search need not have an insert that has yet to be saved.
	return 0, by == "a get"
}
