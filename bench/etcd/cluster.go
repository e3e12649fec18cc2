package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"os/exec"
	"strings"
	"time"

	"go.etcd.io/etcd/clientv3"
	pb "go.etcd.io/etcd/etcdserver/etcdserverpb"
	"go.uber.org/zap"
	"google.golang.org/grpc"
)

const (
	firstClientPort = 23790
	firstPeerPort   = firstClientPort + memberCount
)

type etcdCluster struct{ members [memberCount]*exec.Cmd }

func getClientURL(index int) string {
	return fmt.Sprintf("http://%s:%d", getAddress(memberSubnet, index), firstClientPort+index)
}

func getPeerURL(index int) string {
	return fmt.Sprintf("http://%s:%d", getAddress(memberSubnet, index), firstPeerPort+index)
}

// listEndpoints returns the client URLs of all members except excludedIndex (-1 excludes none).
func listEndpoints(excludedIndex int) (endpoints []string) {
	for index := 0; index < memberCount; index++ {
		if index != excludedIndex {
			endpoints = append(endpoints, getClientURL(index))
		}
	}
	return endpoints
}

func selectEndpoints(members string, leaderIndex int) []string {
	switch members {
	case "leader":
		return []string{getClientURL(leaderIndex)}
	case "followers":
		return listEndpoints(leaderIndex)
	case "all":
		return listEndpoints(-1)
	}
	log.Fatalf("-watchers is %q; expected leader, followers or all", members)
	return nil
}

func connectClient(localAddress net.IP, endpoint string) *clientv3.Client {
	dialEndpoint := func(ctx context.Context, _ string) (net.Conn, error) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: localAddress}}
		return dialer.DialContext(ctx, "tcp", strings.TrimPrefix(endpoint, "http://"))
	}
	logConfig := zap.NewProductionConfig()
	logConfig.Level.SetLevel(zap.ErrorLevel)
	client, err := clientv3.New(clientv3.Config{
		Endpoints:   []string{endpoint},
		DialTimeout: operationTimeout,
		// Fixed flow-control windows disable gRPC's bandwidth-estimation pings.
		DialOptions: []grpc.DialOption{
			grpc.WithBlock(), grpc.WithInitialWindowSize(4 << 20), grpc.WithInitialConnWindowSize(4 << 20),
			grpc.WithContextDialer(dialEndpoint),
		},
		LogConfig: &logConfig,
	})
	exitOnError(err, "connect to "+endpoint)
	return client
}

func startCluster() *etcdCluster {
	cluster := &etcdCluster{}
	if isNetworkEmulated() {
		routeMembers()
	}
	for index := range cluster.members {
		cluster.startMember(index)
	}
	return cluster
}

func (cluster *etcdCluster) startMember(index int) {
	var peers []string
	for peerIndex := range cluster.members {
		peers = append(peers, fmt.Sprintf("member%d=%s", peerIndex, getPeerURL(peerIndex)))
	}
	arguments := []string{
		"/usr/bin/etcd",
		fmt.Sprintf("--name=member%d", index),
		fmt.Sprintf("--data-dir=%s/member%d", *dataDirectory, index),
		"--listen-client-urls=" + getClientURL(index),
		"--advertise-client-urls=" + getClientURL(index),
		"--listen-peer-urls=" + getPeerURL(index),
		"--initial-advertise-peer-urls=" + getPeerURL(index),
		"--initial-cluster=" + strings.Join(peers, ","),
		fmt.Sprintf("--heartbeat-interval=%d", *heartbeatMs),
		fmt.Sprintf("--election-timeout=%d", *electionMs),
		"--pre-vote=true",
		"--initial-election-tick-advance=false",
		"--max-txn-ops=256",
		"--logger=zap",
		"--log-level=error",
	}
	if isNetworkEmulated() {
		userOption := fmt.Sprintf("--reuid=%d", firstMemberUserID+index)
		arguments = append([]string{"/usr/bin/setpriv", userOption, "--pdeathsig=keep"}, arguments...)
	}
	command := createCommand(memberPriority, []string{"GOGC=400"}, arguments...)
	exitOnError(command.Start(), "start etcd")
	cluster.members[index] = command
	waitUntil("a listener at "+getClientURL(index), func() bool {
		connection, err := net.Dial("tcp", strings.TrimPrefix(getClientURL(index), "http://"))
		if err == nil {
			connection.Close()
		}
		return err == nil
	})
}

func fetchStatus(memberIndex int) (*pb.StatusResponse, error) {
	client := connectClient(driverAddress, getClientURL(memberIndex))
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return pb.NewMaintenanceClient(client.ActiveConnection()).Status(ctx, &pb.StatusRequest{})
}

// waitForLeader blocks until all members report the same leader.
func (cluster *etcdCluster) waitForLeader() (leaderIndex int, term uint64) {
	waitUntil("all members to report the same leader", func() bool {
		leaderIDs := map[uint64]bool{}
		for index := range cluster.members {
			status, err := fetchStatus(index)
			if err != nil || status.Leader == 0 {
				return false
			}
			leaderIDs[status.Leader] = true
			if status.Leader == status.Header.MemberId {
				leaderIndex, term = index, status.RaftTerm
			}
		}
		return len(leaderIDs) == 1
	})
	return leaderIndex, term
}

// moveLeader blocks until the member at targetIndex is the leader.
func (cluster *etcdCluster) moveLeader(targetIndex int) {
	target, err := fetchStatus(targetIndex)
	exitOnError(err, "fetch the member id")
	waitUntil("the leadership transfer", func() bool {
		leaderIndex, _ := cluster.waitForLeader()
		if leaderIndex == targetIndex {
			return true
		}
		client := connectClient(driverAddress, getClientURL(leaderIndex))
		defer client.Close()
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_, err := client.MoveLeader(ctx, target.Header.MemberId)
		return err == nil
	})
}
