package main

// This file imports from several senders or against other writers, and runs `trellis check`, while the faults and the writes go on.

import (
	"context"
	"fmt"
	"log"
	"math/rand"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/load"
	"trellis/audit/parallel"
	"trellis/audit/races"
)

const senderRows = 8000

// importRange imports rows whose vectors have their ids as keys.
func (r *recording) importRange(server, name string, first, rows int, flags ...string) error {
	space, file := history.NewSpace(r.seed), filepath.Join(r.dir, fmt.Sprint(name, "-", first, ".fbin"))
	defer os.Remove(file)
	err := load.WriteRows(file, rows, history.Dim, func(row uint64) history.Vector { return space.Vector(history.Key(first) + history.Key(row)) })
	if err == nil {
		_, err = r.binary.Run(time.Minute, append([]string{"import", "--url", server, "--collection", name, "--first-id", fmt.Sprint(first), file}, flags...)...)
	}
	return err
}

// importTogether keeps importing. A collection must be whole if any sender succeeded, and otherwise whole or absent.
func (r *recording) importTogether(ctx context.Context) {
	if r.senders == 0 {
		return
	}
	whole, absent := 0, 0
	for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		name, server := r.name(fmt.Sprint(history.TransientRole, "senders-", rand.Int31())), r.urls[rand.Intn(len(r.urls))]
		var succeeded atomic.Int32
		parallel.AtMost(r.senders, r.senders, func(i int) {
			if r.importRange(server, name, i*senderRows, senderRows, "--sender", fmt.Sprint(i+1, "/", r.senders)) == nil {
				succeeded.Add(1)
			}
		})
		var got contents
		err := api.Await(3*time.Minute, func() (err error) {
			if got, err = r.contentsOf(name); api.StatusOf(err) == http.StatusNotFound {
				return nil
			}
			return err
		})
		if err == nil && got.Dim == 0 && succeeded.Load() == 0 {
			absent++
			continue
		}
		want, space := got, history.NewSpace(r.seed)
		want.vectors = map[uint64]history.Print{}
		for id := 0; id < r.senders*senderRows; id++ {
			vector := space.Vector(history.Key(id))
			want.vectors[uint64(id)] = history.PrintOf(vector[:])
		}
		if difference := want.difference(got); difference != "" {
			r.log.Mishap(history.LifeCyclePromise, fmt.Sprintf("%d senders of %s succeeded, but %s (error: %v)", succeeded.Load(), name, difference, err))
		} else {
			whole++
		}
		r.checkNow(name)
		r.discard(name)
	}
	if log.Printf("imports from %d senders: %d whole, %d absent", r.senders, whole, absent); whole == 0 {
		r.log.Unstaged(history.LifeCyclePromise, "no import from several senders succeeded")
	}
}

func (r *recording) raceWriters(ctx context.Context) {
	if r.races {
		c := races.Clients{Log: r.log, Space: history.NewSpace(r.seed), Servers: r.urls, Binary: r.binary, Dir: r.dir, Prefix: r.name(history.TransientRole)}
		c.Run(ctx)
	}
}

// checkNow reports whether `trellis check` reached a verdict. A fault may stop it, but must not make it find damage.
func (r *recording) checkNow(collection string) bool {
	out, err := r.binary.Run(30*time.Second, "check", "--url", r.urls[rand.Intn(len(r.urls))], "--collection", collection, "--json")
	if err != nil && len(out) > 0 {
		r.log.Mishap(13, fmt.Sprint(err, " ", strings.Join(strings.Fields(string(out)), " ")))
	}
	return len(out) > 0
}

func (r *recording) checkBesideWrites(ctx context.Context) {
	if !r.checks {
		return
	}
	verdicts := 0
	for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		if r.checkNow(r.loads[rand.Intn(len(r.loads))].Collection) {
			verdicts++
		}
	}
	if log.Printf("%d checks beside writes reached a verdict", verdicts); verdicts == 0 {
		r.log.Unstaged(13, "no check beside writes reached a verdict")
	}
}
