package faults

import (
	"fmt"
	"strings"
	"syscall"
	"time"

	"trellis/audit/cluster"
)

// Kind is a way to harm a cluster.
type Kind struct {
	Name     string
	possible func(cluster.Options) bool
	apply    func(*strike)
}

// What a fault may need of the cluster.
func nothing(cluster.Options) bool       { return true }
func ownDisks(o cluster.Options) bool    { return o.OwnDisks }
func ownClocks(o cluster.Options) bool   { return o.Faketime != "" }
func spareServer(o cluster.Options) bool { return o.Servers > 3 }
func twoAreFew(o cluster.Options) bool   { return o.Servers > 4 }
func threeAreFew(o cluster.Options) bool { return o.Servers > 6 }

func proxied(o cluster.Options) bool      { return !o.OwnNetwork }
func ownNetwork(o cluster.Options) bool   { return o.OwnNetwork }
func ownBoth(o cluster.Options) bool      { return o.OwnNetwork && o.OwnDisks }
func zoned(o cluster.Options) bool        { return o.Zones >= 3 }
func zonedNetwork(o cluster.Options) bool { return zoned(o) && o.OwnNetwork }
func secured(o cluster.Options) bool      { return o.TLS }
func plain(o cluster.Options) bool        { return !o.TLS && !o.OwnNetwork && !o.OwnDisks }
func oldBuild(o cluster.Options) bool     { return o.OldBinary != "" }

// spareZone reports whether three zones are left whichever server is drained.
func spareZone(o cluster.Options) bool {
	return o.Zones > 3 && o.Servers > 3 || o.Zones == 3 && o.Servers >= 6
}

// Kinds lists the faults that lose at most one disk, so that all the promises apply, and that can be repeated.
var Kinds = []Kind{
	{"kill", nothing, kill},
	{"restart", nothing, restart},
	{"freeze", nothing, freeze},
	{"stutter", nothing, stutter},
	{"kill-leaders", nothing, killLeaders},
	{"kill-majority", nothing, killMajority},
	{"freeze-majority", nothing, freezeMajority},
	{"kill-all", nothing, killAll},
	{"isolate", nothing, isolate},
	{"split", nothing, split},
	{"mute", nothing, mute},
	{"deafen", nothing, deafen},
	{"cut-link", nothing, cutLink},
	{"slow", proxied, slow},
	{"storm", nothing, storm},
	{"empty-disk", nothing, emptyDisk},
	{"old-disk", nothing, oldDisk},
	{"empty-witness", nothing, emptyWitness},
	{"old-witness", nothing, oldWitness},
	{"empty-in-turn", nothing, emptyInTurn},
	{"broken-rebuild", nothing, brokenRebuild},
	{"old-disk-all-down", nothing, oldDiskAllDown},
	{"damaged-witness", nothing, damagedWitness},
	{"damage", nothing, damage},
	{"damage-live", nothing, damageLive},
	{"full-disk", ownDisks, fullDisk},
	{"failed-disk", ownDisks, failedDisk},
	{"power-cut", ownDisks, powerCut},
	{"power-cut-all", ownDisks, powerCutAll},
	{"old-disk-late", nothing, oldDiskLate},
	{"kill-compacting", nothing, killCompacting},
	{"power-cut-compacting", ownDisks, powerCutCompacting},
	{"rolling-restart", nothing, rollingRestart},
	{"drain", spareServer, drain},
	{"replace", spareServer, replace},
	{"drain-in-storm", spareServer, drainInStorm},
	{"hot-spot", spareServer, hotSpot},
	{"clock-jump", ownClocks, clockJump},
	{"clock-back", ownClocks, clockBack},
	{"old-unwitnessed", nothing, oldUnwitnessed},
	{"rollback", nothing, rollBack},
	{"rollback-witness", spareServer, rolledBackWitness},
	{"rollback-unwitnessed", twoAreFew, rolledBackUnwitnessed},
	{"restart-drained", spareServer, restartDrained},
	{"no-metadata", threeAreFew, noMetadata},
	{"zone-loss-in-drain", spareZone, zoneLossInDrain},
	{"overlap", nothing, overlap},
	{"pausing", nothing, pausing},
	{"lossy-server", ownNetwork, lossyServer},
	{"lossy-link", ownNetwork, lossyLink},
	{"lossy-zone", zonedNetwork, lossyZone},
	{"hung-disk", ownDisks, hungDisk},
	{"dead-and-hung", ownDisks, deadAndHung},
	{"hung-and-lossy", ownBoth, hungAndLossy},
	{"rollback-alone", nothing, rolledBackAlone},
	{"old-alone", nothing, oldAlone},
	{"locked-files", nothing, lockedFiles},
	{"empty-founder", nothing, emptyFounder},
	{"kill-each-zone", zoned, killEachZone},
	{"impostor", plain, impostor},
	{"clone", plain, clone},
	{"keyless-flood", secured, keylessFlood},
	{"signals", nothing, signals},
	{"flurries", nothing, flurries},
	{"standing", nothing, standing},
	{"split-then-death", twoAreFew, splitThenDeath},
	{"restart-beside-hung", ownDisks, restartBesideHung},
	{"rollback-after-split", twoAreFew, rolledBackAfterSplit},
	{"rollback-beside-hung", ownDisks, rolledBackBesideHung},
	{"not-all-return", nothing, notAllReturn},
	{"one-of-two-returns", nothing, oneOfTwoReturns},
	{"rollback-among-few", nothing, rolledBackAmongFew},
	{"no-creates", threeAreFew, noCreates},
	{"stale-names", proxied, staleNames},
	{"reused-addresses", proxied, reusedAddresses},
	{"empty-at-reused-address", proxied, emptyAtReusedAddress},
	{"restart-in-drain", spareServer, restartInDrain},
}

// Drills are dealt only if they are named, since each needs a run that is set up for it.
var Drills = []Kind{
	{"long-majority-loss", twoAreFew, longMajorityLoss},
	{"stale-blocks", nothing, staleBlocks},
	{"erasure", nothing, erasure},
	{"forged-batch", nothing, forgedBatch},
	{"revive", nothing, reviveCurrent},
	{"revive-behind", nothing, reviveBehind},
	{"revive-in-rebuild", twoAreFew, reviveInRebuild},
	{"revive-founders", nothing, reviveFounders},
	{"upgrade", oldBuild, upgrade},
	{"rollback-beside-dead", twoAreFew, rolledBackBesideDead},
	{"rollback-to-absence", twoAreFew, rolledBackToAbsence},
	{"return-beside-dead", spareServer, returnBesideDead},
	{"forgotten-flags", nothing, forgottenFlags},
	{"two-hung-disks", ownDisks, twoHungDisks},
	{"loss-and-restart", twoAreFew, lossAndRestart},
}

// Select looks up names with commas between. "all" is every fault that the cluster allows, and
// "none" is none.
func Select(names string, options cluster.Options) (kinds []Kind, err error) {
	for _, name := range strings.Split(names, ",") {
		before := len(kinds)
		for _, kind := range Kinds {
			if (name == kind.Name || name == "all") && kind.possible(options) {
				kinds = append(kinds, kind)
			}
		}
		for _, kind := range Drills {
			if name == kind.Name && kind.possible(options) {
				kinds = append(kinds, kind)
			}
		}
		if len(kinds) == before && name != "none" {
			return nil, fmt.Errorf("the fault %q does not exist, or needs -own-disks, -own-network, -faketime, -tls, -from, -zones or more servers", name)
		}
	}
	return kinds, nil
}

// KillZone takes down exactly one replica of every partition, in a cluster with zones.
var KillZone = Kind{Name: "kill-zone", apply: func(s *strike) {
	var zone nodes
	for i := 0; i < len(s.Nodes); i += 3 {
		zone = append(zone, s.Nodes[i])
	}
	for _, p := range s.placements {
		if n := count(p.Nodes, zone...); n != 1 {
			s.try(fmt.Errorf("partition %d has %d replicas in one zone", p.Partition, n))
		}
	}
	s.kill(s.victims(zone...)...)
	s.record.Severe = false
	s.hold()
}}

func kill(s *strike) {
	s.kill(s.anyServer())
	s.hold()
}

func restart(s *strike) {
	s.terminate(s.anyServer())
	s.hold()
}

func freeze(s *strike) {
	signal(syscall.SIGSTOP, s.anyServer())
	s.hold()
}

// stutter pauses a server again and again, for about as long as leases and elections take.
func stutter(s *strike) {
	node := s.anyServer()
	for i := 0; i < 8; i++ {
		node.Signal(syscall.SIGSTOP)
		s.pause(1200)
		node.Signal(syscall.SIGCONT)
		s.pause(200)
	}
}

// killLeaders kills a partition's leader and then each possible successor, with little time for
// the one before to come back.
func killLeaders(s *strike) {
	for _, node := range s.victims(s.anyPartition()...) {
		s.kill(node)
		s.pause(1500)
		s.try(node.Start())
	}
}

func (s *strike) anyMajority() nodes {
	replicas := s.anyPartition()
	spared := s.random.Intn(3)
	return s.victims(replicas[(spared+1)%3], replicas[(spared+2)%3])
}

func killMajority(s *strike) {
	down := s.anyMajority()
	s.kill(down...)
	s.hold(down...)
}

func freezeMajority(s *strike) {
	down := s.anyMajority()
	signal(syscall.SIGSTOP, down...)
	for _, node := range down {
		s.try(node.AwaitFrozen())
	}
	s.hold(down...)
}

func killAll(s *strike) {
	s.kill(s.victims(s.Nodes...)...)
	s.hold()
}

// isolate cuts a leader off together with its clients.
func isolate(s *strike) {
	s.isolate(s.victims(s.anyPartition()[0])...)
	s.hold()
}

// split leaves each side with the majority of some partitions.
func split(s *strike) {
	s.isolate(s.anyMajority()...)
	s.hold()
}

func mute(s *strike) {
	node := s.anyServer()
	s.Network.Cut(nodes{node}, s.others(node))
	s.hold()
}

func deafen(s *strike) {
	node := s.anyServer()
	s.Network.Cut(s.others(node), nodes{node})
	s.hold()
}

// cutLink parts a leader from one follower, while both still reach the other.
func cutLink(s *strike) {
	pair := s.victims(s.anyPartition()[:2]...)
	s.Network.Cut(pair, pair)
	s.hold()
}

func slow(s *strike) {
	node := s.anyServer()
	delay := time.Duration(20+s.random.Intn(300)) * time.Millisecond
	s.Network.Delay(nodes{node}, s.others(node), delay)
	s.Network.Delay(s.others(node), nodes{node}, delay)
	s.hold()
}

func storm(s *strike) {
	s.victims(s.Nodes...)
	s.rage(24)
}

// rage piles up quick faults of processes and links, on any number of servers.
func (s *strike) rage(blows int) {
	for i := 0; i < blows; i++ {
		node := s.Nodes[s.random.Intn(len(s.Nodes))]
		switch s.random.Intn(8) {
		case 0:
			s.kill(node)
		case 1:
			node.Signal(syscall.SIGSTOP)
		case 2:
			s.isolate(node)
		case 3:
			s.Network.Cut(nodes{node}, s.Nodes[:s.random.Intn(len(s.Nodes))])
		case 4:
			s.Network.Heal()
		case 5:
			s.kill(node)
			s.try(node.Start())
		default:
			s.repair()
		}
		s.pause(700)
	}
}
