package cluster

import (
	"os"
	"regexp"
	"sort"
	"strconv"
)

var (
	votersChange = regexp.MustCompile(`(?m)^.* changing the membership group=0 change=(Promote|EnterJoint|Remove)(.*)$`)
	serverNumber = regexp.MustCompile(`ServerId\((\d+)\)`)
)

// Voters returns the servers that vote on the metadata. Nothing but their logs says which those are.
func (c *Cluster) Voters() (voters []*Node, err error) {
	var changes [][]string
	for _, node := range c.Nodes {
		log, err := os.ReadFile(node.Disk.root + ".log")
		if err != nil {
			return nil, err
		}
		changes = append(changes, votersChange.FindAllStringSubmatch(string(log), -1)...)
	}
	sort.Slice(changes, func(i, j int) bool { return changes[i][0] < changes[j][0] }) // each begins with its time
	votes := map[string]bool{"0": true}
	for _, change := range changes {
		if change[1] == "EnterJoint" {
			votes = map[string]bool{}
		}
		for _, server := range serverNumber.FindAllStringSubmatch(change[2], -1) {
			votes[server[1]] = change[1] != "Remove"
		}
	}
	for _, node := range c.Nodes {
		id, err := node.ID(node.URL())
		if err != nil {
			return nil, err
		} else if votes[strconv.Itoa(id)] {
			voters = append(voters, node)
		}
	}
	return voters, nil
}
