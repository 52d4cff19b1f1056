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

const rivals, idsOfRival = 10, 20

// raceByFilter writes to the stale points by a filter, while other clients upsert them as fresh. In either order a
// point ends as fresh. It returns how many upserts were saved during the call.
func (t track) raceByFilter(firstID int) (contested int) {
	ids := idsFrom(firstID, (rivals+1)*idsOfRival)
	defer t.write(ids, absent)
	if len(t.write(ids, stale)) < len(ids) {
		return 0
	}
	filter := object{"must": []object{{"key": "state", "match": object{"value": stale}}}}
	removal, change := object{"filter": filter}, object{"filter": filter, "payload": object{"state": expired}}
	calls := []struct {
		method, path string
		request      object
	}{
		{http.MethodPost, "/v1/collections/%s/delete-by-filter", object{"filter": filter, "deadline_ms": 5000}},
		{http.MethodPost, "/collections/%s/points/delete", removal},
		{http.MethodPost, "/collections/%s/points/payload/clear", removal},
		{http.MethodPost, "/collections/%s/points/payload", change},
		{http.MethodPut, "/collections/%s/points/payload", change},
	}
	call := calls[rand.Intn(len(calls))]
	path := fmt.Sprintf(call.path, t.name)

	var err error
	var saved [rivals][]int
	var spans [rivals + 1]history.Span
	parallel.AtMost(rivals+1, rivals+1, func(i int) {
		time.Sleep(time.Duration(rand.Intn(20_000)) * time.Microsecond)
		if spans[i].From = t.Log.Now(); i < rivals {
			saved[i] = t.write(ids[i*idsOfRival:][:idsOfRival], fresh)
		} else {
			err = api.Call(call.method, t.anyServer()+path, patience, call.request, nil)
		}
		spans[i].To = t.Log.Now()
	})
	var upserted []int
	for i := range saved {
		if upserted = append(upserted, saved[i]...); err == nil && spans[i].From < spans[rivals].To && spans[rivals].From < spans[i].To {
			contested += len(saved[i])
		}
	}
	what := call.method + " " + path
	t.expect(upserted, fresh, what)
	if status := api.StatusOf(err); status == http.StatusBadRequest || status == http.StatusInternalServerError {
		t.Log.Mishap(history.CodePromise, fmt.Sprintf("%s answered a valid request with %v", what, err))
	} else if left := t.read(ids[rivals*idsOfRival:])[stale]; err == nil && left != nil {
		t.Log.Mishap(history.PayloadPromise, fmt.Sprintf("%s succeeded, but passed over %v, which matched throughout", what, left))
	}
	return contested
}
