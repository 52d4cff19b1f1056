package check

// This file lists the expected failures: findings that are open bugs of the README's Known issues. Faults and
// timing are random, so a run need not show them. The tests that fail once such a bug is fixed are elsewhere.

import (
	"fmt"
	"regexp"
)

var knownIssues = []struct {
	id, promise int
	finding     *regexp.Regexp
}{
	{218, 9, regexp.MustCompile(`^(under dot|with over a fifth of the partitions lost), far searches that stayed full`)},
	{606, 8, regexp.MustCompile(`(standing \(.*\)|not-all-return|one-of-two-returns): no service among 3 servers .*a server waits for a witness`)},
	{627, 8, regexp.MustCompile(`standing \(.*\): no service among [45] servers .*a server waits for a witness`)},
	{606, 8, regexp.MustCompile(`^with 2 of 4 servers down, refused without naming`)},
}

// setKnownApart moves the expected failures out of the other findings.
func (v *Verdict) setKnownApart() {
	for _, issue := range knownIssues {
		for _, findings := range []*[]string{&v.Breaches, &v.Misses, &v.Inconclusive} {
			var others []string
			for _, finding := range *findings {
				if issue.promise == v.Promise && issue.finding.MatchString(finding) {
					v.Known = append(v.Known, fmt.Sprintf("%d: %s", issue.id, finding))
				} else {
					others = append(others, finding)
				}
			}
			*findings = others
		}
	}
}
