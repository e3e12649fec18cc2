package main

import "time"

// A cue is on time if every watcher has it within Cuelock's lead plus its transit allowance. This
// leaves no time for rendering, which favors etcd.
const onTimeLimit = 3*tickPeriod + 2*time.Millisecond

// The keys are the names of the scenarios of `cuelock bench` with the same load.
var workloads = map[string]workload{
	"single_cue":     {cuesPerBurst: 1, requestsPerBurst: 1, burstInterval: 10 * time.Millisecond},
	"burst_array":    {cuesPerBurst: 200, requestsPerBurst: 1, burstInterval: 250 * time.Millisecond},
	"burst_separate": {cuesPerBurst: 200, requestsPerBurst: 200, burstInterval: 250 * time.Millisecond},
	"burst_spread":   {cuesPerBurst: 200, requestsPerBurst: 200, burstInterval: time.Second, requestInterval: 5 * time.Millisecond},
}

// measureLatency measures delivery to the slowest watcher. Cues that are sent at one instant are
// one sample, that of the last delivery.
func measureLatency(cluster *etcdCluster, load workload) map[string]float64 {
	load.burstCount = *sampleCount
	leaderIndex, initialTerm := cluster.waitForLeader()
	result := runTrial(load, trialOptions{
		writerEndpoints:  selectEndpoints("leader", leaderIndex),
		watcherEndpoints: selectEndpoints(*watcherMembers, leaderIndex),
		attemptTimeout:   time.Second,
	})
	_, finalTerm := cluster.waitForLeader()
	killProcesses(cluster.members[:]...)

	cuesPerSample := 1
	if load.requestInterval == 0 {
		cuesPerSample = load.cuesPerBurst
	}
	var samples []time.Duration
	onTimeCount := 0
	for index, latency := range result.latencies {
		if index%cuesPerSample == 0 {
			samples = append(samples, getPercentile(result.latencies[index:index+cuesPerSample], 100))
		}
		if latency <= onTimeLimit {
			onTimeCount++
		}
	}
	return map[string]float64{
		"p50_ms":      convertToMs(getPercentile(samples, 50)),
		"p99_ms":      convertToMs(getPercentile(samples, 99)),
		"max_ms":      convertToMs(getPercentile(samples, 100)),
		"send_p99_ms": convertToMs(getPercentile(result.sendDelays, 99)),
		"on_time_pct": 100 * float64(onTimeCount) / float64(len(result.latencies)),
		"elections":   float64(finalTerm - initialTerm),
		"duration_s":  result.duration.Seconds(),
	}
}
