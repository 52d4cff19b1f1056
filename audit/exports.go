package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/load"
)

// export is a file that was written during the run. It is read at the end, by importing it.
type export struct {
	op   *history.Op
	load *load.Load
	file string
}

var exportedRows = regexp.MustCompile(`Wrote ([0-9,]+) vector`)

// exportNowAndThen spreads the exports over the run, whatever fault is in force.
func (r *recording) exportNowAndThen(ctx context.Context) {
	for i := 0; i < r.exportCount; i++ {
		select {
		case <-ctx.Done():
			return
		case <-time.After(r.duration / time.Duration(r.exportCount+1)):
		}
		_ = r.export(r.loads[i%len(r.loads)], strings.Join(r.urls, ",")) // it is recorded
	}
}

// exportThrough exports each collection through one server, and gives up soon.
func (r *recording) exportThrough(url string) {
	for _, l := range r.loads {
		_ = r.export(l, url, "--patience-s", "3") // it is recorded
	}
}

// imitate gives another cluster collections with the same names as ours, and other vectors.
func (r *recording) imitate(url string) error {
	var points []any
	for id := uint64(0); id < 500; id++ {
		vector := r.loads[0].Space.Vector(history.Key(id).Outlier())
		points = append(points, pointOf(id, vector[:]...))
	}
	return api.Await(time.Minute, func() (err error) {
		for _, l := range r.loads {
			if err == nil {
				err = api.Call("PUT", url+"/v1/collections/"+l.Collection, time.Minute, r.form.Settings(history.Dim), nil)
			}
			if err == nil {
				err = upsertAll(url+"/v1/collections/"+l.Collection, points)
			}
		}
		return err
	})
}

func (r *recording) export(l *load.Load, urls string, flags ...string) error {
	e := export{load: l, op: &history.Op{Kind: history.Export, Collection: l.Collection, Sent: r.log.Now()}}
	e.file = filepath.Join(r.dir, fmt.Sprintf("export-%d.parquet", e.op.Sent))
	out, err := r.binary.Run(r.patience(), append([]string{"export", "--url", urls, "--collection", l.Collection, "--parallel", "1", e.file}, flags...)...)
	e.op.Done = r.log.Now()
	if err != nil {
		if _, statErr := os.Stat(e.file); statErr == nil {
			r.log.Mishap(history.ExportPromise, fmt.Sprintf("%s failed, but left a file", e.op))
		}
		e.op.Error = err.Error()
		r.log.Add(history.Entry{Op: e.op})
		return err
	}
	if match := exportedRows.FindSubmatch(out); match != nil {
		e.op.Count, _ = strconv.Atoi(strings.ReplaceAll(string(match[1]), ",", ""))
	}
	r.exportsMu.Lock()
	defer r.exportsMu.Unlock()
	r.exports = append(r.exports, e)
	return nil
}

// readExports restores each export as a collection, and records what that holds.
func (r *recording) readExports() {
	for i, e := range r.exports {
		name := r.name(fmt.Sprint("restored-", i))
		_, err := r.binary.Run(r.patience(), "import", "--url", r.urls[0], "--collection", name, e.file)
		if err == nil {
			e.op.Items, err = e.load.ReadCopy(name)
		}
		if err != nil {
			r.log.Mishap(history.ExportPromise, fmt.Sprintf("%s could not be restored: %v", e.op, err))
			continue
		}
		r.log.Add(history.Entry{Op: e.op})
		if r.revives() {
			r.log.Add(history.Entry{Audit: r.audit(name)})
		}
		r.discard(name)
	}
}
