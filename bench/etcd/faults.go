package main

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"syscall"
	"time"
)

// A run fails if it discards this many more trials than it needs.
const maxExtraTrialCount = 5

// A faultFactory does the slow part of a fault and returns the function that injects it.
type faultFactory func(leader *os.Process) (injectFault func())

var leaderFaults = map[string]faultFactory{
	"leader_kill":      makeSignalFault(syscall.SIGKILL),
	"leader_pause":     makeSignalFault(syscall.SIGSTOP),
	"leader_isolation": prepareIsolation,
}

func makeSignalFault(signal syscall.Signal) faultFactory {
	return func(leader *os.Process) func() {
		return func() { exitOnError(leader.Signal(signal), "signal the leader") }
	}
}

// prepareIsolation identifies the leader's packets by their port pairs, because etcd does not bind
// outgoing connections to an address. The last rule keeps it from opening new ones; the other
// members already have their Raft streams.
func prepareIsolation(leader *os.Process) func() {
	var portPairs []string
	for _, line := range strings.Split(runProgram("ss", "--no-header", "--tcp", "--numeric", "--processes"), "\n") {
		if strings.Contains(line, fmt.Sprintf("pid=%d,", leader.Pid)) {
			fields := strings.Fields(regexp.MustCompile(`127[0-9.]+:`).ReplaceAllString(line, ""))
			portPairs = append(portPairs, fields[3]+" . "+fields[4])
		}
	}
	rules := fmt.Sprintf(`table ip isolation { chain input {
		type filter hook input priority raw
		tcp sport . tcp dport { %[1]s } drop
		tcp dport . tcp sport { %[1]s } drop
		tcp dport %[2]d-%[3]d tcp flags == syn drop
	}; }`, strings.Join(portPairs, ","), firstPeerPort, firstPeerPort+memberCount-1)
	return func() { runProgram("/usr/sbin/nft", rules) }
}

// measureLeaderFault injects a fault into a stream of 200 puts per second. No client uses the
// leader, and the fault lasts until the trial ends.
func measureLeaderFault(cluster *etcdCluster, prepareFault faultFactory) map[string]float64 {
	load := workload{burstCount: 1, cuesPerBurst: 160, requestsPerBurst: 160, requestInterval: 5 * time.Millisecond}
	var gaps []time.Duration
	discardedCount := 0
	for len(gaps) < *sampleCount {
		leaderIndex, _ := cluster.waitForLeader()
		leader := cluster.members[leaderIndex]
		wasLeader := false
		result := runTrial(load, trialOptions{
			writerEndpoints:  selectEndpoints("followers", leaderIndex),
			watcherEndpoints: selectEndpoints("followers", leaderIndex),
			attemptTimeout:   50 * time.Millisecond,
			prepareFault: func() func() {
				// With short timers, starting 96 watchers can cause an election.
				cluster.moveLeader(leaderIndex)
				injectFault := prepareFault(leader.Process)
				return func() {
					status, err := fetchStatus(leaderIndex)
					wasLeader = err == nil && status.Leader == status.Header.MemberId
					injectFault()
				}
			},
		})
		killProcesses(leader)
		runProgram("/usr/sbin/nft", "add table ip isolation; delete table ip isolation")
		cluster.startMember(leaderIndex)
		if wasLeader {
			gaps = append(gaps, result.longestGap)
		} else if discardedCount++; discardedCount > *sampleCount+maxExtraTrialCount {
			exitOnError(fmt.Errorf("%d trials had an election before the fault", discardedCount), "measure the gap")
		}
	}
	killProcesses(cluster.members[:]...)
	return map[string]float64{
		"gap_p50_ms":       convertToMs(getPercentile(gaps, 50)),
		"gap_max_ms":       convertToMs(getPercentile(gaps, 100)),
		"discarded_trials": float64(discardedCount),
	}
}
