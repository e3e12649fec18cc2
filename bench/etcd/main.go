// Command etcd_benchmark measures cue delivery from a 5-member etcd cluster to 96 watcher
// processes. It runs one scenario in one configuration and prints its figures as a JSON object.
// scripts/compare runs it; docs/results/comparison.md describes the method.
package main

import (
	"encoding/json"
	"flag"
	"log"
	"math/rand"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"syscall"
	"time"
)

const (
	memberCount      = 5
	watcherCount     = 96
	writerCount      = 6
	valueSize        = 150
	tickPeriod       = time.Second / 60
	decodeCPUTime    = 200 * time.Microsecond
	operationTimeout = 30 * time.Second
	// This environment variable selects the role of a child process of this program.
	roleVariable = "ETCD_BENCHMARK_ROLE"
)

var (
	dataDirectory  = flag.String("data-directory", "", "empty directory for the members' data (required)")
	sampleCount    = flag.Int("samples", 10, "number of bursts, single cues or trials")
	decodeMode     = flag.String("decode", "aligned", "start of each watcher's decode load: aligned with the tick, spread over its first half, or off")
	watcherMembers = flag.String("watchers", "all", "members that serve watches: all, followers or leader")
	realTime       = flag.Bool("real-time", false, "run writers, members and watchers under SCHED_RR")
	heartbeatMs    = flag.Int("heartbeat-ms", 100, "Raft heartbeat interval")
	electionMs     = flag.Int("election-ms", 1000, "Raft election timeout")
)

// runInNetworkNamespace runs the driver with a private loopback interface, so that neither its
// ports nor its nftables rules affect the host. The namespace of the emulated network is private already.
func runInNetworkNamespace() {
	command := createCommand(writerPriority, append(os.Environ(), roleVariable+"=driver"), os.Args...)
	command.Stdout = os.Stdout
	if !isNetworkEmulated() {
		command.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
	}
	if os.Geteuid() != 0 {
		command.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	exitOnError(command.Run(), "run the scenario in a network namespace")
}

func runScenario(name string) {
	debug.SetGCPercent(800)
	rand.Seed(time.Now().UnixNano())
	runProgram("ip", "link", "set", "lo", "up")
	var figures map[string]float64
	if load, found := workloads[name]; found {
		figures = measureLatency(startCluster(), load)
	} else if prepareFault, found := leaderFaults[name]; found {
		figures = measureLeaderFault(startCluster(), prepareFault)
	} else {
		log.Fatalf("unknown scenario %q", name)
	}
	exitOnError(json.NewEncoder(os.Stdout).Encode(figures), "print the figures")
}

func main() {
	// PR_SET_PDEATHSIG applies to the parent thread, so all children start from one thread.
	runtime.LockOSThread()
	flag.Parse()
	switch os.Getenv(roleVariable) {
	case "watcher":
		index, err := strconv.Atoi(flag.Arg(0))
		exitOnError(err, "parse the watcher index")
		runWatcher(index, flag.Arg(1), flag.Arg(2))
	case "driver":
		runScenario(flag.Arg(0))
	default:
		if flag.NArg() != 1 || *dataDirectory == "" || *sampleCount < 1 {
			log.Fatal("expected -data-directory, a positive -samples and one scenario; see -help")
		}
		runInNetworkNamespace()
	}
}
