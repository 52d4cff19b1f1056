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
		l := r.loads[i%len(r.loads)]
		e := export{load: l, file: filepath.Join(r.dir, fmt.Sprintf("export-%d.parquet", i))}
		e.op = &history.Op{Kind: history.Export, Collection: l.Collection, Sent: r.log.Now()}
		out, err := r.binary.Run(10*time.Minute, "export", "--url", strings.Join(r.urls, ","), "--collection", l.Collection, "--parallel", "1", e.file)
		e.op.Done = r.log.Now()
		if err != nil {
			if _, statErr := os.Stat(e.file); statErr == nil {
				r.log.Mishap(history.ExportPromise, fmt.Sprintf("%s failed, but left a file", e.op))
			}
			e.op.Error = err.Error()
			r.log.Add(history.Entry{Op: e.op})
			continue
		}
		if match := exportedRows.FindSubmatch(out); match != nil {
			e.op.Count, _ = strconv.Atoi(strings.ReplaceAll(string(match[1]), ",", ""))
		}
		r.exports = append(r.exports, e)
	}
}

// readExports restores each export as a collection, and records what that holds.
func (r *recording) readExports() {
	for i, e := range r.exports {
		name := r.name(fmt.Sprint("restored-", i))
		_, err := r.binary.Run(10*time.Minute, "import", "--url", r.urls[0], "--collection", name, e.file)
		if err == nil {
			e.op.Items, err = e.load.ReadCopy(name)
		}
		if err != nil {
			r.log.Mishap(history.ExportPromise, fmt.Sprintf("%s could not be restored: %v", e.op, err))
			continue
		}
		r.log.Add(history.Entry{Op: e.op})
		r.discard(name)
	}
}
