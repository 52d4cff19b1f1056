package main

// This file says which runs make up the command `promises`, and which of their findings bear on which
// promise of PROMISE-LIST.md.

// part is one run, on a cluster of its own.
type part struct {
	name  string
	timed bool // every figure that falls short fails it, so it needs a host with cores to spare
	args  string
}

const (
	// An ordinary part deals faults for this long. A drill ends when its faults have.
	ordinary = "local -rows 10000 -rate 60 -calm 1s -hold 6s -k 1 -k 100 -for 4m "
	drill    = ordinary + "-for 8m -once "

	// A revival may lose a vector that was being reassigned, which no record could tell from a bug.
	revival = drill + "-calm 5s -serve --reassign-rate=0 "

	// These put a server behind without its knowing.
	jolts = "-hold 4s -faults stutter,pausing,freeze,isolate,split,mute,deafen,slow,cut-link,kill-leaders,freeze-majority,rolling-restart,storm"

	notaries = "-hold 3s -faults not-all-return,one-of-two-returns,rollback-among-few,rollback-among-few,rollback-among-few,rollback-among-few"

	timed = "local -timely -rows 10000 -rate 150 -calm 4s -once -for 3m "
)

// The longest come first, in case not all are made at once.
var parts = []part{
	{name: "half-hour", args: ordinary + "-for 30m -memory 2GiB -servers 6 -zones 3 -own-network -own-disks -rate 40 -grow 15 -chase 3 -list 1 -hold 4s " +
		"-faults flurries,standing,not-all-return,one-of-two-returns,split-then-death,restart-beside-hung,rollback-among-few,rollback-alone,rollback," +
		"stutter,pausing,freeze,isolate,split,mute,deafen,cut-link,lossy-server,kill-leaders,kill-majority,freeze-majority,rolling-restart,storm,overlap," +
		"empty-disk,old-disk,damage-live,power-cut-all,power-cut-compacting,failed-disk"},
	{name: "million", args: ordinary + "-for 10m -servers 6 -threads 2 -memory 1GiB -calm 6s -rows 100000 -rate 100 -grow 40 -chase 5 -bench-rows 1200k -bench-rate 8000 " +
		jolts + ",kill,kill-majority,kill-all,empty-disk,rollback"},
	{name: "notaries-5", args: ordinary + "-for 8m -rate 40 -own-disks -grow 20 " + notaries + ",rollback-among-few,rollback-among-few"},
	{name: "notaries-7", args: ordinary + "-for 8m -rate 40 -servers 7 -hold 3s -faults rollback-among-few"},
	{name: "long-outage", args: drill + "-memory 128MiB -serve --reassign-rate=0 -faults long-majority-loss"},
	{name: "overlaps", args: ordinary + "-own-network -own-disks -metric cosine -datatype f16 -chase 3 -exports 2 -memory 256MiB " +
		"-faults overlap,overlap,overlap,storm,hung-and-lossy,dead-and-hung,lossy-link,split,power-cut-all,full-disk,failed-disk"},
	{name: "disks", args: ordinary + "-grow 60 -chase 3 -list 2 " +
		"-faults empty-witness,old-witness,damaged-witness,rollback-witness,old-disk-all-down,empty-in-turn,broken-rebuild,damage-live,kill-compacting,kill-leaders,overlap"},
	{name: "changes", args: ordinary + "-servers 6 -zones 3 -metric dot -odd-batches -faults drain,replace,drain-in-storm,zone-loss-in-drain,rolling-restart,restart-drained"},
	{name: "standing", args: ordinary + "-own-network -own-disks -grow 20 -chase 3 -faults standing,standing,flurries"},
	{name: "wedge-5", args: drill + "-own-network -metric cosine -faults split-then-death,rollback-after-split,rollback-after-split,split-then-death,rollback-after-split"},
	{name: "wedge-3", args: drill + "-servers 3 -own-network -own-disks -faults restart-beside-hung,rollback-beside-hung,rollback-beside-hung,flurries,standing"},
	{name: "standing-3", args: ordinary + "-servers 3 -own-network -own-disks -faults standing,standing,standing,not-all-return,one-of-two-returns"},
	{name: "no-metadata-7", args: drill + "-servers 7 -aliases 1 -faults no-metadata,no-metadata,no-creates"},
	{name: "no-creates", args: drill + "-servers 9 -zones 3 -racks -metric cosine -aliases 1 -faults no-creates,no-creates,no-creates"},
	{name: "orchestrated", args: ordinary + "-for 6m -servers 6 -balancer -faults stale-names,reused-addresses,empty-at-reused-address,restart-in-drain,rolling-restart,replace,kill-all,isolate,empty-disk"},
	{name: "races", args: ordinary + "-rate 10 -races " + jolts + ",kill,kill-all,kill-majority"},
	{name: "standing-4", args: ordinary + "-servers 4 -own-network -own-disks -metric dot -faults standing"},
	{name: "long-vectors", args: ordinary + "-servers 7 -rate 30 -metric dot -threads 2 -grow 40 -long-vectors " + jolts},
	{name: "census", args: ordinary + "-servers 6 -rate 30 -threads 3 -chase 5 -census " + jolts},
	{name: "exact", args: ordinary + "-for 2m -servers 7 -rate 10 -exact " + jolts},
	{name: "payloads", args: ordinary + "-rate 20 -payloads 6 -memory 256MiB " + jolts + ",kill-all,empty-disk,old-witness,kill-compacting,drain"},
	{name: "filters", args: ordinary + "-rate 20 -filters 4 " + jolts + ",kill-all,kill-majority,empty-disk,rollback-among-few"},
	{name: "by-filter", args: ordinary + "-rate 10 -filters 4 -all-calls " + jolts + ",kill-all,kill-majority,empty-disk"},
	// A server with less memory has no arena on huge pages.
	{name: "arena", args: ordinary + "-memory 2GiB -threads 3 -rate 20 -grow 100 -filters 2 -all-calls -payloads 2 -aliases 1 " + jolts + ",kill-all,empty-disk"},
	{name: "backups", args: ordinary + "-rate 10 -filters 3 -census -backups 6 " + jolts + ",kill,kill-majority,kill-all,empty-disk,rollback"},
	{name: "damaged-backups", args: ordinary + "-for 30s -rate 10 -filters 3 -backups 2 -faults none"},
	{name: "aliases", args: ordinary + "-rate 10 -aliases 2 " + jolts + ",kill-majority,kill-all,rollback-among-few"},
	{name: "senders", args: ordinary + "-senders 3 -checks -calm 6s -hold 4s -faults kill,kill,freeze,isolate,empty-disk,cut-link"},
	{name: "damaged-columns", args: ordinary + "-rate 10 -filters 6 -hold 2s -calm 2s -serve --erase-within-s=30 -faults damaged-witness,damage,damage-live"},
	{name: "notaries-4", args: ordinary + "-servers 4 -own-disks " + notaries},
	{name: "notaries-6", args: ordinary + "-servers 6 -zones 3 " + notaries},
	{name: "notaries-12", args: ordinary + "-servers 12 -zones 3 -memory 256MiB " + notaries},
	{name: "names", args: ordinary + "-for 3m -rate 40 -names 3 -list 3 -damage-exports 30 -exports 2 -faults split,isolate,kill-majority,freeze-majority,kill-all,mute,deafen,cut-link,slow,stutter"},
	{name: "numbers", args: ordinary + "-for 150s -rate 20 -servers 4 -memory 1GiB -calm 8s -data numbers,limits -faults kill,freeze"},
	{name: "dot", args: ordinary + "-for 1m -rate 20 -servers 3 -memory 1GiB -calm 8s -metric dot -datatype f16 -data dot -data-rate 12 -faults kill,freeze"},
	{name: "forged-batch", args: drill + "-servers 3 -rate 10 -memory 128MiB -serve --reassign-rate=0 -faults forged-batch"},
	{name: "secured", args: drill + "-servers 3 -tls -memory 256MiB -datatype f16 -bench-rows 20k -bench-rate 100 -faults keyless-flood,signals,keyless-flood,kill,rolling-restart"},
	{name: "zones", args: drill + "-servers 9 -zones 3 -racks -metric cosine -aliases 1 -faults kill-each-zone,no-metadata,no-metadata,no-metadata"},
	{name: "rollback-5", args: drill + "-metric cosine -faults rollback-alone,old-alone,rollback-alone"},
	{name: "dead-witness", args: drill + "-faults rollback-beside-dead,rollback-to-absence,return-beside-dead,rollback-beside-dead,rollback-to-absence,return-beside-dead"},
	{name: "long-loss", args: drill + "-hold 40s -balancer -own-disks -list 3 -chase 3 -faults kill-majority,freeze-majority,two-hung-disks"},
	{name: "rollback-3", args: drill + "-servers 3 -faults rollback-alone,old-alone,rollback-alone,rollback-alone,overlap,overlap"},
	{name: "upgrade", args: drill + "-servers 4 -serve --finalize-after-s=3 -faults upgrade,kill-all,rollback-alone,empty-disk -from"},
	{name: "revive-behind", args: revival + "-faults revive-behind"},
	{name: "revive-in-rebuild", args: revival + "-faults revive-in-rebuild"},
	{name: "revive-metadata", args: revival + "-servers 4 -faults revive"},
	{name: "revive-founders", args: revival + "-servers 3 -faults revive-founders"},
	{name: "no-survivor", args: revival + "-lose-partition -faults kill,kill-leaders"},
	{name: "forgotten-flags", args: drill + "-servers 3 -faults forgotten-flags,rollback-alone,old-alone"},
	{name: "dot-loss", args: drill + "-hold 12s -metric dot -faults kill-majority,loss-and-restart,loss-and-restart"},
	{name: "empty-founder", args: drill + "-servers 3 -faults empty-founder"},
	{name: "locked-files", args: drill + "-servers 3 -faults locked-files"},
	{name: "strangers", args: drill + "-servers 3 -faults impostor,clone,impostor,clone"},
	{name: "erasure", args: drill + "-serve --erase-within-s=30 -faults erasure"},
	{name: "stale-blocks", args: drill + "-servers 3 -rate 20 -memory 256MiB -serve --reassign-rate=0 -faults stale-blocks"},
	{name: "costly-burst", args: ordinary + "-for 10s -rate 10 -servers 3 -memory 256MiB -data burst -faults none"},
	{name: "witness", args: drill + "-servers 3 -require-witness -faults rollback-alone,old-alone,rollback-alone"},
	{name: "dated", args: drill + "-servers 3 -dated -faults kill,kill-majority,freeze"},
	{name: "clocks", args: drill + "-servers 3 -faults clock-jump,clock-back,clock-jump,clock-back -faketime"},

	{name: "half-rated", timed: true, args: timed + "-servers 10 -threads 3 -memory 4GiB -hold 8s -calm 7s -bench-rows 1500k -bench-rate 20000 -faults kill,freeze,cut-link"},
	{name: "large", timed: true, args: "local -timely -rows 2000 -rate 10 -servers 3 -memory 1GiB -data large -data-rate 25 -for 45s -faults none"},
	{name: "costly", timed: true, args: "local -timely -rows 2000 -rate 10 -servers 3 -memory 256MiB -data costly -for 20s -faults none"},
	{name: "bad-network", timed: true, args: timed + "-hold 12s -servers 6 -zones 3 -own-network -own-disks -faults lossy-server,lossy-link,lossy-zone,hung-disk,cut-link"},
	{name: "long-lossy-link", timed: true, args: timed + "-hold 42s -own-network -faults lossy-link,lossy-link"},
	{name: "readiness", timed: true, args: timed + "-rows 20000 -hold 30s -balancer -faults kill-majority,isolate"},
	{name: "one-down", timed: true, args: timed + "-hold 9s -k 1 -k 100 -faults kill,freeze,slow,pausing,rolling-restart,kill-majority"},
}

// promise is one row of PROMISE-LIST.md.
type promise struct {
	number int
	title  string
	needs  string // the parts that must all have been made, or "" for any one
	like   []int  // the checks whose findings in those parts count against it, beside its own
	gap    string // what is not checked
}

// safety are the checks of which any breach means a lost write, a wrong answer or no recovery.
var safety = []int{1, 3, 5, 8, 13}

const notChecked = "-"

var promiseList = []promise{
	{1, "Saved means saved", "disks overlaps half-hour notaries-4 notaries-5 notaries-6 notaries-7 rollback-3 rollback-5 dead-witness forgotten-flags locked-files stale-blocks forged-batch empty-founder strangers races", nil, "a copy from before its partitions moved; damage to an import in flight; a lone server"},
	{2, "A saved insert can be found", "numbers dated", nil, ""},
	{3, "A saved delete is never returned; each id is linearizable", "disks overlaps rollback-3 stale-blocks census million", nil, "a machine paused with its clock"},
	{4, "One reply within the deadline", "large bad-network one-down", nil, "the client libraries' own deadline"},
	{5, "Distinct ids, in order, at exact distances", "numbers overlaps changes", nil, ""},
	{6, "Full replies keep the target recall", "numbers dot dated long-vectors exact million", nil, "overload; tight groups that come while a collection grows"},
	{7, "Recall holds while every partition has a majority", "large costly bad-network one-down half-rated", nil, "60% of the rated load; more than 1,500,000 vectors"},
	{8, "No majority, no writes; service resumes", "names overlaps half-hour long-outage long-loss standing standing-3 standing-4 orchestrated wedge-3 wedge-5 notaries-4 notaries-6 notaries-12", nil, "full memory; every address changing at once"},
	{9, "Searches that need a lost partition are partial", "names zones no-metadata-7 no-creates dot-loss", nil, ""},
	{10, "Throughput rises with servers", notChecked, nil, "it needs a benchmark on separate machines"},
	{11, "Few hand-offs", notChecked, nil, "it needs a benchmark"},
	{12, "No hot spot", notChecked, nil, "it needs a benchmark"},
	{13, "No dangling link", "disks overlaps long-loss senders", nil, "it trusts `trellis check`; 2,000 searches in flight are a scenario of their own"},
	{14, "Collections are linearizable", "names aliases", nil, ""},
	{15, "An upgrade is a rolling restart", "upgrade", safety, "a server that meets what it cannot read"},
	{16, "A backup is whole, or is refused", "names strangers backups damaged-backups", nil, "backups in S3; foreign Parquet files; an export onto a link"},
	{17, "A payload is part of its point", "payloads filters by-filter damaged-columns", nil, "nested filters, has_id and group_by"},
	{18, "A deleted point is erased", "erasure", nil, "codes; centroids"},
	{21, "A current count is current", "disks", nil, "writes that are under 5 s old"},
	{22, "A request without the right is denied", "secured", nil, "web pages' origins; certificates with other names"},
	{23, "Planned changes go unnoticed", "changes", nil, ""},
	{24, "An error has the right code", "empty-founder revive-founders", nil, ""},
	{25, "A listing is current", "names", nil, ""},
	{26, "No move weakens the spread over zones", "changes zones", nil, ""},
	{27, "A refused write has written nothing", "changes", nil, "a refused write that appears counts under 8"},
	{28, "Each item has its own outcome", "changes", nil, ""},
	{29, "Everything within the limits works", "numbers changes dated", []int{2, 5, 6, 24}, "a batch of 32 MiB; writes under faults at a dim other than 32"},
	{30, "A get returns the stored vector", "overlaps changes", []int{1}, ""},
	{31, "A bad disk is rebuilt with no operator", "disks overlaps", []int{1, 8}, "a server that is silent for rebuild_after_s"},
	{32, "/readyz tells the truth", "one-down orchestrated readiness", []int{23}, "a wrong answer that lasts under 13 s"},
	{33, "Servers can be added and drained", "changes orchestrated", []int{8}, "a drain below three servers; servers of unequal memory"},
	{34, "An import is whole or absent", "names senders", []int{14, 16}, "Parquet columns"},
	{35, "A collection that is created empty grows", "disks", safety, "that it spreads, and that rebalancing ends"},
	{36, "A drop finishes by itself", "names", []int{14}, "force"},
	{37, "With require_witness a rollback loses nothing", "witness", safety, "a disk from before the setting"},
	{38, "A revival brings a partition back", "revive-behind revive-in-rebuild revive-metadata revive-founders no-survivor", append([]int{2, 16, 24, 39}, safety...), "`trellis end-wait`; a real fork"},
	{39, "A server stays up and within --memory", "secured long-outage costly-burst overlaps", nil, "data that fills the memory; searches that queue many reads; large imports; abandoned requests; slow connections"},
	{40, "No clocks are compared", "clocks", safety, ""},
	{41, "Only the listed signals stop a server", "secured", nil, "that each is logged"},
	{42, "gRPC gives what HTTP gives", notChecked, nil, "only the main job and exports use gRPC"},
	{43, "The Rust client", notChecked, nil, "only the main job and exports use it, and count under 3 and 16"},
	{44, "The Python client", notChecked, nil, "no part uses it"},
	{45, "Status and metrics tell the truth", "numbers", nil, "all but measured_recall"},
	{46, "50,000 searches a second", notChecked, nil, "it needs a benchmark"},
}
