package main

// This file runs `trellis backup` while the faults and the writes go on, and then restores what it made.

import (
	"context"
	"fmt"
	"io/fs"
	"log"
	"math/rand"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"trellis/audit/api"
	"trellis/audit/filters"
	"trellis/audit/history"
	"trellis/audit/parallel"
)

const (
	backupTimeFormat = "2006-01-02T150405.000Z"
	damagedBackups   = 12
	exportParts      = 3
)

var backupName = regexp.MustCompile(`\d{4}-\d\d-\d\dT\d{6}\.\d{3}Z`)

func (s *settings) backupPlace() string {
	place, _ := filepath.Abs(filepath.Join(s.dir, "backups")) // fails only with no working directory
	return place
}

// inPlace runs one of the commands that read the place of backups themselves.
func (r *recording) inPlace(command, collection string, flags ...string) (string, error) {
	out, err := r.binary.Run(3*time.Minute, append([]string{"backup", command, "--backups", r.backupPlace(), "--collection", collection}, flags...)...)
	return string(out), err
}

// backUp returns the name of a new backup, or "" if it failed.
func (r *recording) backUp(collection string, patience time.Duration, flags ...string) string {
	out, err := r.binary.Run(patience, append([]string{"backup", "create", "--url", r.urls[rand.Intn(len(r.urls))], "--collection", collection}, flags...)...)
	if err != nil {
		log.Print(err)
		return ""
	}
	return backupName.FindString(string(out))
}

// backUpCensus makes a backup of a collection whose ids all live throughout, and counts them there.
func (r *recording) backUpCensus(collection string) (judged bool) {
	name := r.backUp(collection, time.Minute)
	if name == "" {
		return false
	}
	if out, err := r.inPlace("verify", collection, "--name", name); err != nil || !strings.Contains(out, fmt.Sprintf("(points: %d)", censusIDs)) {
		r.log.Mishap(history.ExportPromise, fmt.Sprintf("%d ids of %s all lived, but its backup %s gave %q and %v", censusIDs, collection, name, out, err))
	}
	return true
}

// keepBackingUp backs up the collection of the filters' clients until ctx is done, and interrupts some of the commands.
// Every backup that is then listed must be whole, whether or not it was acknowledged.
func (r *recording) keepBackingUp(ctx context.Context, collection string, clients *filters.Clients) {
	made := map[string]history.Span{}
	for time.Sleep(time.Second); ctx.Err() == nil; time.Sleep(time.Second) {
		patience, sent := time.Minute, r.log.Now()
		if rand.Intn(5) == 0 {
			patience = time.Duration(rand.Intn(1500)) * time.Millisecond
		}
		name := r.backUp(collection, patience)
		made[name] = history.Span{From: sent, To: r.log.Now()}
	}
	delete(made, "")
	acknowledged := len(made)
	listing, err := r.inPlace("list", collection)
	if err != nil {
		r.log.Mishap(history.ExportPromise, err.Error())
	}
	for _, name := range backupName.FindAllString(listing, -1) {
		if _, isKnown := made[name]; !isKnown {
			began, _ := time.Parse(backupTimeFormat, name) // the pattern has checked its form
			made[name] = history.Span{From: r.log.Now() - time.Since(began), To: r.log.Now()}
		}
	}
	restored := 0
	for name, span := range made { // in a random order
		_, err := r.inPlace("verify", collection, "--name", name)
		if err == nil && restored < r.backups {
			restored++
			err = r.judgeRestore(collection, name, span, clients)
		}
		if err != nil {
			r.log.Mishap(history.ExportPromise, fmt.Sprintf("the backup %s of %v: %v", name, span, err))
		}
	}
	if log.Printf("%d backups, of which %d were acknowledged and %d restored", len(made), acknowledged, restored); restored == 0 {
		r.log.Unstaged(history.ExportPromise, "no backup was made")
	} else if err := r.pruneAndDamage(collection, clients); err != nil {
		r.log.Mishap(history.ExportPromise, "the last backup: "+err.Error())
	}
}

func (r *recording) judgeRestore(collection, name string, made history.Span, clients *filters.Clients) error {
	as := r.name(history.TransientRole + name)
	if _, err := r.inPlace("restore", collection, "--url", r.urls[0], "--name", name, "--as", as); err != nil {
		return err
	}
	defer r.discard(as)
	return clients.JudgeCopy(r.anyURL(as), made)
}

// pruneAndDamage keeps one last backup, which shares files with those that go. So it needs every file that is left,
// and damage to any must be refused.
func (r *recording) pruneAndDamage(collection string, clients *filters.Clients) error {
	sent := r.log.Now()
	name := r.backUp(collection, r.patience())
	if name == "" {
		return fmt.Errorf("it failed on a whole cluster")
	}
	// A backup whose coordinator was killed counts as running until its files are ten minutes old.
	longAgo := time.Now().Add(-11 * time.Minute)
	if err := filepath.WalkDir(filepath.Join(r.backupPlace(), collection), func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return os.Chtimes(path, longAgo, longAgo)
	}); err != nil {
		return err
	}
	if _, err := r.inPlace("prune", collection, "--keep", "1"); err != nil {
		return err
	}
	if err := r.judgeRestore(collection, name, history.Span{From: sent, To: r.log.Now()}, clients); err != nil {
		return err
	}
	var files []string
	err := filepath.WalkDir(filepath.Join(r.backupPlace(), collection), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		// Empty files only mark a backup's cluster, or that it was pruned.
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			files = append(files, path)
		}
		return err
	})
	random := rand.New(rand.NewSource(r.seed))
	for i := 0; i < damagedBackups && err == nil; i++ {
		err = r.restoreDamaged(collection, files[random.Intn(len(files))], random)
	}
	if err == nil {
		log.Printf("%d damaged backups were refused", damagedBackups)
	}
	return err
}

func (r *recording) restoreDamaged(collection, path string, random *rand.Rand) error {
	whole, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	damaged, how := whole, "its removal"
	if err = os.Remove(path); err == nil && random.Intn(5) > 0 {
		for string(damaged) == string(whole) {
			damaged, how = damageFile(whole, random)
		}
		err = os.WriteFile(path, damaged, 0o600)
	}
	if err != nil {
		return err
	}
	as := r.name(history.TransientRole + "damaged")
	_, verifyErr := r.inPlace("verify", collection)
	_, restoreErr := r.inPlace("restore", collection, "--url", r.urls[0], "--as", as)
	if left := api.Call(http.MethodGet, r.anyURL(as), time.Minute, nil, nil) == nil; verifyErr == nil || restoreErr == nil || left {
		return fmt.Errorf("after damage to %s by %s, verify gave %v and restore %v (a collection was left: %t)", path, how, verifyErr, restoreErr, left)
	}
	return os.WriteFile(path, whole, 0o600)
}

// exportInParts exports that collection in parts, half way through the run, and at the end imports them together.
func (r *recording) exportInParts(ctx context.Context, collection string, clients *filters.Clients) {
	select {
	case <-ctx.Done():
	case <-time.After(r.duration / 2):
	}
	as, made, files := r.name(history.TransientRole+"parts"), history.Span{From: r.log.Now()}, make([]string, exportParts)
	var failed atomic.Bool
	parallel.AtMost(exportParts, exportParts, func(i int) {
		files[i] = filepath.Join(r.dir, fmt.Sprint("part-", i, ".parquet"))
		if _, err := r.binary.Run(3*time.Minute, "export", "--url", strings.Join(r.urls, ","), "--collection", collection, "--part", fmt.Sprint(i+1, "/", exportParts), "--run", as, files[i]); err != nil {
			r.log.Miss(history.ExportPromise, err.Error())
			failed.Store(true)
		}
	})
	made.To = r.log.Now()
	if <-ctx.Done(); failed.Load() {
		return
	}
	_, err := r.binary.Run(r.patience(), append([]string{"import", "--url", r.urls[0], "--collection", as}, files...)...)
	if err == nil {
		err = clients.JudgeCopy(r.anyURL(as), made)
		r.discard(as)
	}
	if log.Print("an export in parts was judged"); err != nil {
		r.log.Mishap(history.ExportPromise, fmt.Sprintf("the export in parts of %v: %v", made, err))
	}
}
