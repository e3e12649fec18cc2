package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync/atomic"
	"time"
	"unsafe"

	"go.etcd.io/etcd/clientv3"
	pb "go.etcd.io/etcd/etcdserver/etcdserverpb"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
)

// watcherGroup holds the watcher processes and their shared-memory arrival times.
type watcherGroup struct {
	prefix       string
	processes    []*exec.Cmd
	arrivalTimes [][]int64 // [watcher index][cue index], CLOCK_MONOTONIC ns; 0 until arrival.
}

func mapArrivalTimes(file *os.File) []int64 {
	info, err := file.Stat()
	exitOnError(err, "stat shared memory")
	memory, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()),
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	exitOnError(err, "map shared memory")
	return unsafe.Slice((*int64)(unsafe.Pointer(&memory[0])), len(memory)/8)
}

// startWatchers distributes watcherCount processes evenly over endpoints, on a new key prefix.
func startWatchers(endpoints []string, cueCount int) *watcherGroup {
	group := &watcherGroup{prefix: fmt.Sprintf("/cues/%x/", readMonotonicClock().Milliseconds())}
	var outputs []io.Reader
	for index := 0; index < watcherCount; index++ {
		descriptor, err := unix.MemfdCreate("arrival_times", unix.MFD_CLOEXEC)
		exitOnError(err, "memfd_create")
		file := os.NewFile(uintptr(descriptor), "arrival_times")
		exitOnError(file.Truncate(int64(8*cueCount)), "resize shared memory")
		group.arrivalTimes = append(group.arrivalTimes, mapArrivalTimes(file))
		process := createCommand(watcherPriority, []string{roleVariable + "=watcher", "GOMAXPROCS=1"},
			os.Args[0], "-decode="+*decodeMode, fmt.Sprint(index), endpoints[index%len(endpoints)], group.prefix)
		process.ExtraFiles = []*os.File{file}
		output, err := process.StdoutPipe()
		exitOnError(err, "create watcher pipe")
		exitOnError(process.Start(), "start watcher")
		group.processes = append(group.processes, process)
		outputs = append(outputs, output)
		file.Close()
	}
	for _, output := range outputs {
		_, err := fmt.Fscanln(output, new(string))
		exitOnError(err, "wait for watcher start")
	}
	return group
}

// waitForDelivery returns the arrival time of cueIndex at the slowest watcher.
func (group *watcherGroup) waitForDelivery(cueIndex int) (latest time.Duration) {
	waitUntil(fmt.Sprintf("cue %d at all watchers", cueIndex), func() bool {
		for _, times := range group.arrivalTimes {
			arrivalTime := time.Duration(atomic.LoadInt64(&times[cueIndex]))
			if arrivalTime == 0 {
				return false
			}
			if arrivalTime > latest {
				latest = arrivalTime
			}
		}
		return true
	})
	return latest
}

// findLongestGap returns the longest interval between consecutive arrivals at any one watcher.
func (group *watcherGroup) findLongestGap() (longest time.Duration) {
	for _, times := range group.arrivalTimes {
		var arrivals []time.Duration
		for _, value := range times[warmupCueCount:] {
			arrivals = append(arrivals, time.Duration(value))
		}
		arrivals = sortSamples(arrivals)
		for index := 1; index < len(arrivals); index++ {
			if gap := arrivals[index] - arrivals[index-1]; gap > longest {
				longest = gap
			}
		}
	}
	return longest
}

var heapWarmupBuffer []byte

// prefaultHeap allocates through several GC cycles so that page faults precede the measurement.
func prefaultHeap() {
	for index := 0; index < 4096; index++ {
		heapWarmupBuffer = make([]byte, 4096)
		heapWarmupBuffer[0] = 1
	}
}

// openWatch uses the generated gRPC stub, which has less overhead per response than clientv3.Watch.
func openWatch(client *clientv3.Client, prefix string) pb.Watch_WatchClient {
	stream, err := pb.NewWatchClient(client.ActiveConnection()).Watch(context.Background(), grpc.WaitForReady(true))
	exitOnError(err, "open watch stream")
	exitOnError(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix))},
	}}), "request watch on "+prefix)
	_, err = stream.Recv() // The first response confirms creation.
	exitOnError(err, "create watch on "+prefix)
	return stream
}

func runWatcher(index int, endpoint, prefix string) {
	arrivalTimes := mapArrivalTimes(os.NewFile(3, "arrival_times"))
	stream := openWatch(connectClient(getAddress(watcherSubnet, index), endpoint), prefix)
	prefaultHeap()
	startDecoderThread(index)
	fmt.Println("ready")
	for {
		response, err := stream.Recv()
		arrivalTime := int64(readMonotonicClock())
		exitOnError(err, "receive watch events")
		for _, event := range response.Events {
			// A retried put can commit twice; only the first arrival is recorded.
			atomic.CompareAndSwapInt64(&arrivalTimes[binary.BigEndian.Uint32(event.Kv.Value)], 0, arrivalTime)
		}
	}
}
