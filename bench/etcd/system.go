package main

import (
	"log"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The real-time priorities of Cuelock's players, voters and load generator.
const (
	watcherPriority = 10
	memberPriority  = 20
	writerPriority  = 25
)

func exitOnError(err error, operation string) {
	if err != nil {
		log.Fatalf("%s: %v", operation, err)
	}
}

func readClock(clockID int32) time.Duration {
	var value unix.Timespec
	exitOnError(unix.ClockGettime(clockID, &value), "clock_gettime")
	return time.Duration(value.Nano())
}

func readMonotonicClock() time.Duration { return readClock(unix.CLOCK_MONOTONIC) }

// sleepUntil uses clock_nanosleep because Go timers have 1 ms resolution on Linux.
func sleepUntil(deadline time.Duration) {
	value := unix.NsecToTimespec(int64(deadline))
	for readMonotonicClock() < deadline {
		if err := unix.ClockNanosleep(unix.CLOCK_MONOTONIC, unix.TIMER_ABSTIME, &value, nil); err != unix.EINTR {
			exitOnError(err, "clock_nanosleep")
		}
	}
}

func waitUntil(description string, condition func() bool) {
	deadline := readMonotonicClock() + operationTimeout
	for !condition() {
		if readMonotonicClock() > deadline {
			log.Fatalf("timeout after %v waiting for %s", operationTimeout, description)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// createCommand returns a command whose process receives SIGKILL when this process exits.
// priority applies only with -real-time.
func createCommand(priority int, environment []string, arguments ...string) *exec.Cmd {
	if *realTime {
		arguments = append([]string{"chrt", "--rr", strconv.Itoa(priority)}, arguments...)
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = environment
	command.Stderr = os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// runProgram waits for program and returns its output.
func runProgram(program string, arguments ...string) string {
	output, err := exec.Command(program, arguments...).CombinedOutput()
	exitOnError(err, program+": "+string(output))
	return string(output)
}

func killProcesses(commands ...*exec.Cmd) {
	for _, command := range commands {
		exitOnError(command.Process.Kill(), "kill child process")
	}
	for _, command := range commands {
		_ = command.Wait() // The expected error is "signal: killed".
	}
}
