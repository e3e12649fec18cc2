"""A TLS 1.3 client sends its first request together with the end of the handshake."""

import json
import signal
import socket
import ssl
from contextlib import closing, suppress
from urllib.parse import urlsplit

from harness.cluster import Cluster, run_cuelock
from harness.operator_commands import create_certificate
from harness.waiting import HANG_TIMEOUT_S

# Above kMaxBytesBeforeRequest in src/frontend/http/client_connection.cpp.
BODY_BYTES = 100_000


def test_large_first_request_is_answered(cluster_directory):
    with closing(Cluster(cluster_directory, surface_count=1, voter_count=1)) as cluster:
        with (cluster.directory / "cluster.toml").open("a") as file:
            file.write('\n[tls]\ncertificate = "tls.crt"\nkey = "tls.key"\n')
        hosts = cluster.get_hosts(["voter-0", "sink"])
        certificate = create_certificate(cluster.directory, "tls", hosts)
        for node in json.loads(run_cuelock("nodes", cluster.directory, "--json").stdout):
            cluster.nodes[node["name"]] = node
        cluster.start_nodes(cluster.nodes)
        cluster.run_command("status", "--wait", "ready")

        url = urlsplit(cluster.nodes["voter-0"]["http_url"])
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        context = ssl.create_default_context(cafile=certificate)
        client = context.wrap_bio(incoming, outgoing, server_hostname=url.hostname)
        with socket.create_connection((url.hostname, url.port), HANG_TIMEOUT_S) as connection:

            def exchange_records(operation):
                while True:
                    with suppress(ssl.SSLWantReadError):
                        return operation()
                    connection.sendall(outgoing.read())
                    assert (ciphertext := connection.recv(65536)), "the connection was closed"
                    incoming.write(ciphertext)

            exchange_records(client.do_handshake)
            client.write(
                f"POST /v1/resume HTTP/1.1\r\nAuthorization: Bearer {cluster.token}\r\n"
                f"Content-Length: {BODY_BYTES}\r\n\r\n{'{}':{BODY_BYTES}}".encode()
            )
            # The voter's next read then gets a full buffer.
            cluster.signal_nodes(["voter-0"], signal.SIGSTOP)
            connection.sendall(outgoing.read())
            cluster.signal_nodes(["voter-0"], signal.SIGCONT)
            assert exchange_records(client.read).startswith(b"HTTP/1.1 ")
