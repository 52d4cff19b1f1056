// Command audit checks Trellis's promises from outside. It records what clients send and get back
// while servers fail, and holds that record against each promise. See docs/audit.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"trellis/audit/api"
	"trellis/audit/check"
	"trellis/audit/cluster"
	"trellis/audit/faults"
	"trellis/audit/history"
)

const usage = `Usage: audit COMMAND -dir DIR [flags]

  local     start servers on this host, harm them at random under load, and check the record
  remote    record and check against -urls, while something else harms those servers
  scenario  start servers on this host, and play the fixed scenario that -name gives
  check     check the record in DIR again
  promises  make many runs at once, and give a verdict on each promise of PROMISE-LIST.md

The exit status is 1 if a promise was breached or a target missed, and 2 if the audit could not
be made, or did not bring about a fault or a load that it was meant to.

`

type settings struct {
	binary      api.Binary
	dir         string
	seed        int64
	duration    time.Duration
	rows        int
	rate        float64
	growth      float64
	chases      float64
	exportCount int
	names       int
	listings    float64
	damaged     int
	benchRows   string
	benchRate   int
	urls        string
	scenario    string
	inFlight    int
	cluster     cluster.Options
	faults      string
	hold        time.Duration
	calm        time.Duration
	timely      bool
	examples    int

	form           history.Form
	otherKs        []int
	data           string
	dataRate       int
	oddBatches     bool
	longVectors    bool
	payloads       int
	filters        int
	allCalls       bool
	backups        int
	aliases        int
	senders        int
	checks         bool
	races          bool
	balancer       bool
	census         bool
	exact          bool
	requireWitness bool
	once           bool
	losePartition  bool
	parts          string
	repeatFor      time.Duration
	beside         string
	jobs           int
}

func (s *settings) historyFile() string { return filepath.Join(s.dir, "history.jsonl.gz") }

func (s *settings) flags() *flag.FlagSet {
	f := flag.NewFlagSet("audit", flag.ExitOnError)
	f.StringVar((*string)(&s.binary), "trellis", "target/release/trellis", "the program under test")
	f.StringVar(&s.dir, "dir", "", "a new directory for the record, the report and the servers' logs")
	f.Int64Var(&s.seed, "seed", 1, "sets the vectors, the faults and the collections' names")
	f.DurationVar(&s.duration, "for", 5*time.Minute, "how long to record; an interrupt ends it early")
	f.IntVar(&s.rows, "rows", 20000, "vectors to import")
	f.Float64Var(&s.rate, "rate", 300, "tasks a second, each of about three requests")
	f.Float64Var(&s.growth, "grow", 0, "new ids a second, in a region that drifts, for the collection that is created empty")
	f.Float64Var(&s.chases, "chase", 0, "overwrites a second with a nearby vector, each raced by searches for the old one")
	f.IntVar(&s.exportCount, "exports", 0, "exports to make during the run")
	f.IntVar(&s.names, "names", 0, "collections to keep creating, importing and dropping, while clients use them through every server")
	f.Float64Var(&s.listings, "list", 0, "deletes a second that are each followed at once by a listing of the ids")
	f.IntVar(&s.damaged, "damage-exports", 0, "damaged exports to import at the end, after whole ones and those of empty collections")
	f.IntVar(&s.cluster.Zones, "zones", 0, "deal the servers into this many zones")
	f.StringVar(&s.benchRows, "bench-rows", "", "also run the main job, on this many vectors, such as 200k")
	f.IntVar(&s.benchRate, "bench-rate", 1000, "the main job's searches a second; for a scenario, the rated load")
	f.StringVar(&s.urls, "urls", "", "remote: every server's URL, with commas between")
	f.StringVar(&s.scenario, "name", "", "scenario: kill-in-flight, freeze-in-flight, zone-down, majority-down or overload")
	f.IntVar(&s.inFlight, "in-flight", 2000, "scenario: searches in flight for each server")
	f.IntVar(&s.cluster.Servers, "servers", 5, "servers to start")
	f.IntVar(&s.cluster.FirstPort, "port", 28000, "the first port that the servers may use")
	f.BoolVar(&s.cluster.TLS, "tls", false, "secure the servers, and try requests that lack the right")
	f.StringVar(&s.cluster.Faketime, "faketime", "", "the path of libfaketimeMT.so.1, for clock jumps")
	f.StringVar(&s.cluster.Memory, "memory", "512MiB", "each server's memory")
	f.IntVar(&s.cluster.Threads, "threads", 1, "each server's search threads")
	f.BoolVar(&s.cluster.OwnDisks, "own-disks", false, "mount a file system for each server, for power cuts and full or failed disks; needs root")
	f.Func("serve", "one more argument for every server, such as --rebuild-after-s=5", func(arg string) error {
		s.cluster.ServeArgs = append(s.cluster.ServeArgs, arg)
		return nil
	})
	f.BoolVar(&s.cluster.OwnNetwork, "own-network", false, "give each server a network namespace, for real packet loss; needs root, ip and nft")
	f.BoolVar(&s.cluster.Racks, "racks", false, "have the servers join zone by zone")
	f.StringVar((*string)(&s.cluster.OldBinary), "from", "", "an older build, on which the servers begin, for the fault upgrade")
	f.BoolVar(&s.requireWitness, "require-witness", false, "turn on the cluster's setting of that name")
	f.StringVar(&s.form.Metric, "metric", "", "l2, cosine or dot")
	f.StringVar(&s.form.Datatype, "datatype", "", "f32 or f16")
	f.BoolVar(&s.form.Dated, "dated", false, "make each vector's last coordinate a Unix time")
	f.Func("k", "one more number of results to ask for, beside 10", func(arg string) error {
		k, err := strconv.Atoi(arg)
		s.otherKs = append(s.otherKs, k)
		return err
	})
	f.StringVar(&s.data, "data", "", "also search these hard collections, or groups of them: numbers, dot, limits, large, costly, burst")
	f.IntVar(&s.dataRate, "data-rate", 40, "searches a second in those")
	f.BoolVar(&s.oddBatches, "odd-batches", false, "also send batches with an invalid item, with an id twice, and of the largest size")
	f.BoolVar(&s.longVectors, "long-vectors", false, "also keep saving long vectors under dot, and seek each through every server")
	f.BoolVar(&s.census, "census", false, "also keep searching for all the vectors of a small collection, while they move")
	f.BoolVar(&s.exact, "exact", false, "also keep making exact searches, whose last hits are being overwritten")
	f.IntVar(&s.payloads, "payloads", 0, "clients that write and read payloads, in a collection of string ids")
	f.IntVar(&s.filters, "filters", 0, "clients that change payloads, and search with filters")
	f.BoolVar(&s.allCalls, "all-calls", false, "have those clients also scroll, count, delete by filter, and use Qdrant's API")
	f.IntVar(&s.backups, "backups", 0, "keep backing up the collections of -filters and -census, and restore this many of the former's backups")
	f.IntVar(&s.aliases, "aliases", 0, "aliases to keep switching, while clients use them through every server")
	f.IntVar(&s.senders, "senders", 0, "keep importing collections, each from this many senders")
	f.BoolVar(&s.races, "races", false, "keep racing writes by filter, imports that append, shuffled feeds and named vectors against other writers of their ids")
	f.BoolVar(&s.balancer, "balancer", false, "add a client that goes only to servers that are ready")
	f.BoolVar(&s.checks, "checks", false, "keep auditing the graphs while they are written")
	f.BoolVar(&s.losePartition, "lose-partition", false, "at the end, empty all three disks of a partition, and rescue the rest of its collection")
	f.BoolVar(&s.once, "once", false, "deal each fault once, in the order given and for all of -hold, and then end")
	f.StringVar(&s.parts, "parts", "safety,time", "promises: safety, time, or the names of parts")
	f.DurationVar(&s.repeatFor, "repeat-for", 0, "promises: for this long, keep beginning the parts that judge safety again, with further seeds")
	f.IntVar(&s.jobs, "jobs", 10, "promises: how many of those to make at once")
	f.StringVar(&s.beside, "beside", "", "the directories of runs that are to record at the same time as this one, with commas between")
	var names []string
	for _, kind := range append(faults.Kinds, faults.Drills...) {
		names = append(names, kind.Name)
	}
	f.StringVar(&s.faults, "faults", "all", "all, none, or some of "+strings.Join(names, ","))
	f.DurationVar(&s.hold, "hold", 8*time.Second, "the longest that a fault lasts")
	f.DurationVar(&s.calm, "calm", 3*time.Second, "the pause between faults")
	f.BoolVar(&s.timely, "timely", false, "the host is idle, so take every figure that falls short of its target as a miss")
	f.IntVar(&s.examples, "examples", 5, "breaches to print for each promise; report.txt has all")
	f.Usage = func() {
		fmt.Fprint(f.Output(), usage)
		f.PrintDefaults()
	}
	return f
}

var commands = map[string]func(context.Context, *settings) error{
	"local":    local,
	"remote":   remote,
	"scenario": scenario,
	"check":    func(context.Context, *settings) error { return nil },
	"promises": promises,
}

func main() {
	log.SetFlags(log.Ltime)
	s := &settings{}
	flags := s.flags()
	if len(os.Args) < 2 || commands[os.Args[1]] == nil || flags.Parse(os.Args[2:]) != nil || s.dir == "" {
		flags.Usage()
		os.Exit(2)
	}
	rand.Seed(s.seed)
	if err := enterNamespaces(s); err != nil {
		log.Print(err)
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	err := os.MkdirAll(s.dir, 0o755)
	if err == nil {
		err = commands[os.Args[1]](ctx, s)
	}
	if err == nil && os.Args[1] != "promises" {
		err = judge(s)
	}
	if errors.Is(err, errFailed) {
		os.Exit(1)
	} else if err != nil {
		log.Print(err)
		os.Exit(2)
	}
}

// errFailed means that the audit was made, and that the build did not pass.
var errFailed = errors.New("a promise was broken")

func local(ctx context.Context, s *settings) error {
	kinds, err := faults.Select(s.faults, s.cluster)
	if err != nil {
		return err
	}
	s.cluster.Proxied = !s.cluster.OwnNetwork
	run := (*faults.Injector).Run
	if s.once {
		run = (*faults.Injector).RunOnce
	}
	return onCluster(s, func(r *recording, injector *faults.Injector) error {
		ctx, cancel := context.WithTimeout(ctx, s.duration)
		defer cancel()
		r.under(func() error { return run(injector, ctx, kinds) }, r.runBench, r.exportNowAndThen)
		return nil
	})
}

// onCluster makes a recording on a new local cluster.
func onCluster(s *settings, script func(*recording, *faults.Injector) error) error {
	s.cluster.Binary, s.cluster.Dir = s.binary, s.dir
	if s.backups > 0 {
		s.cluster.ServeArgs = append(s.cluster.ServeArgs, "--backups", s.backupPlace())
	}
	c, err := cluster.Start(s.cluster)
	if err != nil {
		return err
	}
	defer c.Close()
	defer watchServers(c)()
	r, err := begin(s, c.URLs())
	if err != nil {
		return err
	}
	r.readOnlyKey, r.nodes, r.placements = c.ReadOnlyKey, c.Nodes, c.Placements
	clients := faults.Clients{Heat: r.loads[0].Heat, Burst: r.loads[0].Burst, Export: r.exportThrough, Serves: r.serves, Imitate: r.imitate,
		Scatter: r.scatter, Resolves: r.resolves}
	if err := script(r, &faults.Injector{Cluster: c, Log: r.log, Seed: s.seed, Hold: s.hold, Calm: s.calm, Clients: clients}); err != nil {
		return err
	}
	s.meet("recorded")
	return r.finish()
}

func remote(ctx context.Context, s *settings) error {
	if s.urls == "" {
		return errors.New("remote needs -urls")
	}
	if err := api.TrustAuthority(); err != nil {
		return err
	}
	r, err := begin(s, strings.Split(s.urls, ","))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.duration)
	defer cancel()
	r.under(func() error {
		<-ctx.Done()
		return nil
	}, r.runBench, r.exportNowAndThen)
	return r.finish()
}

// judge checks the record as it is on disk, and prints the report.
func judge(s *settings) error {
	log.Print("checking")
	h, err := history.Read(s.historyFile())
	if err != nil {
		return err
	}
	report := check.Check(h, s.timely)
	breaches, misses := report.Count()
	fmt.Printf("Seed %d. Times are seconds after %s.\n", h.Setup.Seed, h.Setup.Started.Format(time.RFC3339Nano))
	report.Print(os.Stdout, s.examples)

	file, err := os.Create(filepath.Join(s.dir, "report.txt"))
	if err != nil {
		return err
	}
	report.Print(file, math.MaxInt)
	if err := file.Close(); err != nil {
		return err
	}
	if err := writeOutcome(s.dir, h, report); err != nil {
		return err
	}
	if breaches+misses > 0 {
		return errFailed
	}
	if unstaged := report.Unstaged(); len(unstaged) > 0 {
		return fmt.Errorf("the run did not do what it was meant to: %s", strings.Join(unstaged, "; "))
	}
	return nil
}
