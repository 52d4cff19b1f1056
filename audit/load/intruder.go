package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand"
	"net/http"
	"strings"

	"trellis/audit/api"
	"trellis/audit/history"
)

const intrusionsPerSecond = 2

// Intrude tries to delete and to read ids without the right to, until ctx is done. The deletes are
// not recorded as writes, so one that takes effect shows as a lost vector.
func (l *Load) Intrude(ctx context.Context, readOnlyKey string) {
	atRandomTimes(ctx, intrusionsPerSecond, func() {
		server := l.Servers[rand.Intn(len(l.Servers))]
		attempts := []struct {
			how, server, key string
			kind             history.Kind
		}{
			{"no key", server, "", history.Get},
			{"no key", server, "", history.Delete},
			{"a wrong key", server, readOnlyKey[:len(readOnlyKey)-1], history.Get},
			{"a read-only key", server, readOnlyKey, history.Delete},
			{"no TLS", strings.Replace(server, "https", "http", 1), readOnlyKey, history.Get},
		}
		a := attempts[rand.Intn(len(attempts))]
		url := fmt.Sprintf("%s/v1/collections/%s/%s", a.server, l.Collection, a.kind)
		err := api.CallAs(a.key, "POST", url, patience, map[string]any{"ids": idsOf(l.pool.pick(1))}, nil)
		var reply *api.StatusError
		if err == nil || errors.As(err, &reply) {
			denied := err != nil && (reply.Status == http.StatusUnauthorized || reply.Status == http.StatusForbidden)
			l.Log.Add(history.Entry{Intrusion: &history.Intrusion{At: l.Log.Now(), What: fmt.Sprintf("%s with %s", a.kind, a.how), Denied: denied}})
		}
	})
}
