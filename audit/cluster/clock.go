package cluster

import (
	"fmt"
	"os"
	"time"
)

// libfaketime looks at a server's clock file this often.
const clockRefresh = time.Second

func (n *Node) clockFile() string { return n.Disk.root + ".clock" }

// clockEnvironment gives the server a date of its own. Its monotonic clocks stay true, as they do
// when a machine's date is set.
func (n *Node) clockEnvironment() []string {
	if n.cluster.Faketime == "" {
		return nil
	}
	return []string{
		"LD_PRELOAD=" + n.cluster.Faketime,
		"FAKETIME_TIMESTAMP_FILE=" + n.clockFile(),
		"FAKETIME_DONT_FAKE_MONOTONIC=1",
		fmt.Sprint("FAKETIME_CACHE_DURATION=", clockRefresh.Seconds()),
	}
}

// SetDate puts the server's date so far from the true one, within about a second.
func (n *Node) SetDate(offset time.Duration) error {
	next := n.clockFile() + ".next"
	if err := os.WriteFile(next, []byte(fmt.Sprintf("%+.0f\n", offset.Seconds())), 0o644); err != nil {
		return err
	}
	return os.Rename(next, n.clockFile())
}
