package faults

import (
	"syscall"
	"time"

	"trellis/audit/api"
	"trellis/audit/cluster"
)

func emptyDisk(s *strike) {
	node := s.anyServer()
	s.kill(node)
	s.hold()
	s.try(node.Disk.Wipe())
}

// oldDisk brings a server back at once, while the others still count on it, with an earlier copy.
func oldDisk(s *strike) {
	node := s.withOldCopy()
	s.try(node.Disk.Stage())
	s.record.Began = s.log.Now()
	s.kill(node)
	s.try(node.Disk.Swap())
	s.try(node.Start())
	s.hold()
}

// oldDiskLate does so after the others have gone on without it.
func oldDiskLate(s *strike) {
	node := s.withOldCopy()
	s.record.Began = s.log.Now()
	s.kill(node)
	s.hold()
	s.try(node.Disk.Restore())
}

// rollBack is oldDisk, with nothing on the disk to show that it is old.
func rollBack(s *strike) {
	node := s.anyServer()
	s.backUp(node)
	s.wait()
	s.kill(node)
	s.try(node.Disk.RollBack())
}

// withOldCopy returns a server of whose disk there is a copy from seconds ago, or from an earlier
// fault. The pause for the copy is recorded as a fault of its own.
func (s *strike) withOldCopy() *cluster.Node {
	node := s.anyServer()
	if recent := s.random.Intn(2) == 0; recent || !node.Disk.HasBackup() {
		name := s.record.Name
		s.record.Name = "pause for a copy"
		s.during(func() { s.backUp(node) })
		s.nextRecord()
		s.record.Name = name
		s.victims(node)
	}
	s.wait()
	return node
}

// whileWritingFile returns a server that has just begun a new file, as it does for a checkpoint
// or a compaction.
func (s *strike) whileWritingFile() *cluster.Node {
	node := s.anyServer()
	if !node.Disk.AwaitNewFile(20 * time.Second) {
		s.record.Name += " (no file came)"
	}
	s.record.Began = s.log.Now()
	s.pause(10)
	return node
}

func killCompacting(s *strike) {
	s.kill(s.whileWritingFile())
	s.hold()
}

func powerCutCompacting(s *strike) { cutPower(s, s.whileWritingFile()) }

// emptyInTurn loses every disk of a partition, each as soon as the one before is repaired.
func emptyInTurn(s *strike) {
	for _, node := range s.victims(s.anyPartition()...) {
		if s.try(api.Await(recoveryLimit, func() error { return api.Healthy(s.URLs()) })); s.err == nil {
			s.kill(node)
			s.try(node.Disk.Wipe())
			s.try(node.Start())
		}
	}
}

// brokenRebuild empties a disk, and then keeps killing its server, or another, as it catches up.
func brokenRebuild(s *strike) {
	pair := s.anyMajority()
	s.kill(pair[0])
	s.try(pair[0].Disk.Wipe())
	for i := 0; i < 5; i++ {
		s.repair()
		s.pause(2500)
		s.kill(pair[s.random.Intn(2)])
	}
}

// oldDiskAllDown swaps in an old disk while no server is running to notice.
func oldDiskAllDown(s *strike) {
	node := s.victims(s.Nodes...)[s.random.Intn(len(s.Nodes))]
	s.backUp(node)
	s.wait()
	s.kill(s.Nodes...)
	s.try(node.Disk.Restore())
}

func damagedWitness(s *strike) {
	forgetfulWitness(s, func(d *cluster.Disk) error { return d.Damage(s.random) })
}

func rolledBackWitness(s *strike) { forgetfulWitness(s, (*cluster.Disk).RollBack) }
func emptyWitness(s *strike)      { forgetfulWitness(s, (*cluster.Disk).Wipe) }
func oldWitness(s *strike)        { forgetfulWitness(s, (*cluster.Disk).Restore) }

// forgetfulWitness has writes saved by only two replicas. One of these forgets them and the other
// goes down. If the forgetful one votes with the replica that never saw them, they are lost.
func forgetfulWitness(s *strike, forget func(*cluster.Disk) error) {
	replicas := s.victims(s.anyPartition()...)
	survivor, witness, laggard := replicas[0], replicas[1], replicas[2]
	s.backUp(witness)
	s.kill(laggard)
	s.wait()
	s.kill(survivor, witness)
	s.try(forget(witness.Disk))
	s.try(witness.Start())
	s.try(laggard.Start())
	s.hold()
}

func damage(s *strike) {
	node := s.anyServer()
	s.kill(node)
	s.hold()
	s.try(node.Disk.Damage(s.random))
}

// damageLive damages files under a running server. The restart that follows has the server look
// at its disk, so that unnoticed damage does not add up to the loss of several.
func damageLive(s *strike) {
	node := s.anyServer()
	s.try(node.Disk.Damage(s.random))
	s.hold()
	s.kill(node)
}

func oldUnwitnessed(s *strike)        { unwitnessed(s, (*cluster.Disk).Restore) }
func rolledBackUnwitnessed(s *strike) { unwitnessed(s, (*cluster.Disk).RollBack) }

// unwitnessed is forgetfulWitness with every server down that could tell that the disk is old. The
// server must wait until they are back.
func unwitnessed(s *strike, forget func(*cluster.Disk) error) {
	s.victims(s.Nodes...)
	replicas := s.anyPartition()
	witness, laggard := replicas[1], replicas[2]
	s.kill(laggard)
	s.backUp(witness)
	s.wait()
	s.kill(s.Nodes...)
	s.try(forget(witness.Disk))
	s.try(witness.Start())
	s.try(laggard.Start())
	s.hold()
}

func fullDisk(s *strike) {
	node := s.anyServer()
	s.try(node.Disk.Fill())
	s.hold()
	s.try(node.Disk.Free())
}

// failedDisk leaves a server running while its writes and syncs fail. It is free to exit.
func failedDisk(s *strike) {
	node := s.anyServer()
	s.try(node.Disk.Fail())
	s.hold()
	node.Kill()
	s.try(node.Disk.Remount())
}

func powerCut(s *strike)    { cutPower(s, s.anyServer()) }
func powerCutAll(s *strike) { cutPower(s, s.victims(s.Nodes...)...) }

func cutPower(s *strike, group ...*cluster.Node) {
	signal(syscall.SIGSTOP, group...)
	for _, node := range group {
		s.try(node.Disk.Fail())
	}
	s.kill(group...)
	s.hold()
	for _, node := range group {
		s.try(node.Disk.Remount())
	}
}
