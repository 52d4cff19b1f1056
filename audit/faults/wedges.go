package faults

// The faults here look for wedges: states in which a live majority does not serve. Starting every
// server, as the other faults do when they end, would mend most of those. So these demand service first.

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"trellis/audit/api"
	"trellis/audit/cluster"
	"trellis/audit/parallel"
)

// giveUpWithin is more than servers take to go on without one that is silent, or whose disk hangs.
const giveUpWithin = 15 * time.Second

// serveWithin is how soon a live majority must serve. After recoveryLimit it counts as wedged.
const serveWithin = 10 * time.Second

var errWedged = errors.New("no service")

// awaitService waits until all but the given servers save writes and give full replies, and are ready.
func (s *strike) awaitService(harmed ...*cluster.Node) {
	began := s.log.Now()
	for _, stage := range []struct {
		what  string
		holds func(url string) error
	}{
		{"served", s.clients.Serves},
		{"was ready", func(url string) error {
			if err := api.Ready(url); err != nil {
				return err
			}
			return s.clients.Serves(url)
		}},
	} {
		if s.err != nil {
			return
		}
		if err := api.Await(recoveryLimit, func() error { return onEach(s.others(harmed...), stage.holds) }); err != nil {
			s.try(fmt.Errorf("%w among %d servers for %v, though every partition had a live majority: %v%s", errWedged, len(s.Nodes), recoveryLimit, err, s.excuse(harmed)))
		} else {
			s.log.Waited(8, s.record.Name+", until every unharmed server "+stage.what, began, serveWithin)
		}
	}
}

// onEach asks some servers at once, and returns the first one's error.
func onEach(servers nodes, ask func(url string) error) error {
	errs := make([]error, len(servers))
	parallel.AtMost(len(servers), len(servers), func(i int) { errs[i] = ask(servers[i].URL()) })
	for i, err := range errs {
		if err != nil {
			return fmt.Errorf("through server %d, %w", servers[i].Index, err)
		}
	}
	return nil
}

// excuse says whether the status of an unharmed server owns up to a wait, which tells the known wedges from new ones.
func (s *strike) excuse(harmed nodes) string {
	if s.warnsOf(harmed, "trellis end-wait") {
		return "; the status says that a server waits for a witness"
	}
	return "; the status names no wait"
}

func (s *strike) warnsOf(harmed nodes, text string) bool {
	for _, node := range s.others(harmed...) {
		if status, err := api.GetStatus(node.URL()); err == nil && strings.Contains(strings.Join(status.Warnings, " "), text) {
			return true
		}
	}
	return false
}

// splitThenDeath cuts two servers off together. One dies for good, and the network heals.
func splitThenDeath(s *strike) {
	pair := s.anyMajority()
	s.isolate(pair...)
	s.during(func() {
		time.Sleep(giveUpWithin)
		s.kill(pair[0])
		time.Sleep(time.Second)
		s.Network.Heal()
		s.awaitService(pair[0])
	})
}

// restartBesideHung restarts one of a partition's servers in good order, while another's disk hangs.
func restartBesideHung(s *strike) {
	pair := s.anyMajority()
	s.try(pair[0].Disk.Hang())
	s.during(func() {
		time.Sleep(giveUpWithin)
		s.awaitService(pair[0])
		s.restartSlowly(pair[1])
		s.awaitService(pair[0])
	})
}

func (s *strike) restartSlowly(node *cluster.Node) {
	s.terminate(node)
	time.Sleep(dropWithin)
	s.try(node.Start())
}

// jostle piles up cuts and pauses among some servers, and stops none of them.
func (s *strike) jostle(among nodes) {
	for blows := 2 + s.random.Intn(4); blows > 0; blows-- {
		order := s.random.Perm(len(among))
		one, other := among[order[0]], among[order[1]]
		switch s.random.Intn(5) {
		case 0:
			one.Signal(syscall.SIGSTOP)
		case 1:
			s.isolate(one)
		case 2:
			s.isolate(one, other)
		case 3:
			s.Network.Cut(nodes{one}, s.others(one))
		default:
			s.Network.Cut(nodes{one, other}, nodes{one, other})
		}
		s.pause(4000)
	}
}

// flurries is bursts of cuts and pauses. The cluster must be whole after each, with no restart.
func flurries(s *strike) {
	s.victims(s.Nodes...)
	for i := 0; i < 3 && s.err == nil; i++ {
		s.jostle(s.Nodes)
		s.Network.Heal()
		signal(syscall.SIGCONT, s.Nodes...)
		s.awaitService()
		s.awaitWhole()
	}
}

// standing harms one server in the middle of such a burst, and leaves it so. More bursts follow, and a
// restart. The other servers must serve after each.
func standing(s *strike) {
	victim := s.victims(s.Nodes...)[s.random.Intn(len(s.Nodes))]
	rest := s.others(victim)
	harms := map[string]func(){
		"dead":    func() { s.kill(victim) },
		"frozen":  func() { victim.Signal(syscall.SIGSTOP) },
		"cut off": func() { s.isolate(victim) },
		"hung":    func() { s.try(victim.Disk.Hang()) },
	}
	names := []string{"dead", "frozen", "cut off"}
	if s.OwnDisks {
		names = append(names, "hung")
	}
	harm := names[s.random.Intn(len(names))]
	s.record.Name += " (" + harm + ")"
	calm := func() {
		if harm == "cut off" {
			s.Network.HealAmong(rest)
		} else {
			s.Network.Heal()
		}
		signal(syscall.SIGCONT, rest...)
		s.awaitService(victim)
	}
	s.jostle(rest)
	harms[harm]()
	s.during(func() {
		s.pause(2000)
		calm()
		for i := 0; i < 2 && s.err == nil; i++ {
			s.jostle(rest)
			calm()
		}
		if s.err == nil {
			s.restartSlowly(rest[s.random.Intn(len(rest))])
			s.awaitService(victim)
		}
	})
}

// rolledBackAfterSplit has the smaller side of a split save writes. One of the two dies, and the other is
// taken back, and then rolled back to before the split or to its middle.
func rolledBackAfterSplit(s *strike) {
	pair, inSplit := s.anyMajority(), s.random.Intn(2) == 0
	s.backUp(pair[1])
	s.isolate(pair...)
	s.during(func() {
		if time.Sleep(dropWithin); inSplit {
			s.backUp(pair[1])
		}
		stop := inBackground(s.keepBursting)
		time.Sleep(giveUpWithin)
		stop()
		s.kill(pair[0])
		if s.random.Intn(2) == 0 {
			s.Network.Heal()
			s.awaitService(pair[0])
		}
		s.kill(pair[1])
		s.Network.Heal()
		s.try(pair[1].Disk.RollBack())
		s.try(pair[1].Start())
		time.Sleep(giveUpWithin)
	})
}

// rolledBackBesideHung has two replicas save writes while the third's disk hangs, before and after one of them
// restarts. That one is then rolled back, the other dies, and the disk resumes.
func rolledBackBesideHung(s *strike) {
	replicas := s.victims(s.anyPartition()...)
	witness, forgetful, hung := replicas[0], replicas[1], replicas[2]
	s.try(hung.Disk.Hang())
	s.during(func() {
		time.Sleep(giveUpWithin)
		s.terminate(forgetful)
		time.Sleep(dropWithin)
		s.try(forgetful.Disk.BackUp())
		s.try(forgetful.Start())
		s.awaitService(hung)
		s.isolate(hung)
		s.saveWithout(1)
		s.kill(witness, forgetful)
		s.try(hung.Disk.Resume())
		s.Network.Heal()
		s.try(forgetful.Disk.RollBack())
		s.try(forgetful.Start())
		time.Sleep(giveUpWithin)
	})
}
