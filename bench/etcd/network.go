package main

import (
	"fmt"
	"net"
	"os"
)

// bench/emulate-network treats each address as a separate host, so each process has its own.
const (
	writerSubnet = iota + 2
	memberSubnet
	watcherSubnet
)

const (
	emulatorDevice    = "cuelock-emu"
	firstMemberUserID = 61000
)

var driverAddress = net.IPv4(127, 0, 0, 1)

func getAddress(subnet byte, index int) net.IP { return net.IPv4(127, 0, subnet, byte(index+1)) }

func isNetworkEmulated() bool {
	_, err := net.InterfaceByName(emulatorDevice)
	return err == nil
}

// routeMembers selects each member's source address by its user id. etcd does not bind outgoing
// connections, so all members would otherwise share the packet queue of one emulated host.
func routeMembers() {
	exitOnError(os.Chmod(*dataDirectory, 0o777), "share the data directory with the members")
	for index := 0; index < memberCount; index++ {
		id := fmt.Sprint(firstMemberUserID + index)
		runProgram("ip", "route", "add", "127.0.0.0/8", "dev", emulatorDevice,
			"src", getAddress(memberSubnet, index).String(), "table", id)
		runProgram("ip", "rule", "add", "preference", "15", "iif", "lo", "uidrange", id+"-"+id, "lookup", id)
	}
}
