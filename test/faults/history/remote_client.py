"""An HTTPS cluster, and a second network namespace for clients behind a TUN link with a configurable round-trip time."""

import atexit
import fcntl
import os
import queue
import re
import struct
import subprocess
import threading
import time

import harness as h

import launcher

RELAY_HOST, CLIENT_HOST = "10.9.0.1", "10.9.0.2"
CERTIFICATE_PATH = f"{h.ROOT}/certificate.pem"
RESUME_PORT_OFFSET = 1000


def run_command(command: str) -> None:
    subprocess.run(command, shell=True, check=True, capture_output=True)


def deploy_https_cluster(relay_ids: tuple[str, ...], relay_mbps: float = 100) -> dict[str, str]:
    """Returns the public URL of each of relay_ids."""
    run_command(f"ip address add {RELAY_HOST}/32 dev lo")
    run_command(
        f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 90 -subj /CN=relay "
        f"-addext subjectAltName=IP:{RELAY_HOST} -keyout {h.ROOT}/key.pem -out {CERTIFICATE_PATH}"
    )
    h.define_site()
    for index, node_id in enumerate(relay_ids):
        settings = f"rtmps_listen: '{RELAY_HOST}:{1936 + index}', tls: {{certificate_file: {CERTIFICATE_PATH}, key_file: {h.ROOT}/key.pem}}"
        # The group ID lets nftables match the relay's outgoing connections.
        h.define_relay(node_id, relay_mbps, settings, scheme="https", public=f"{RELAY_HOST}:{8000 + index}", group_id=5000 + index)
    launcher.start_cluster()
    return {node_id: h.nodes[node_id]["url"] for node_id in relay_ids}


def drop_output(match: str, command_prefix: str = "") -> None:
    run_command(
        f"{command_prefix} nft 'add table ip faults; add chain ip faults output {{ type filter hook output priority 0; }}; "
        f"add rule ip faults output {match} drop'"
    )


def cut_upstreams(node_id: str) -> None:
    """Drops what relay node_id sends to the node ports of origins and other relays."""
    ports = [node["address"].split(":")[1] for other_id, node in h.nodes.items() if node["role"] != "directory" and other_id != node_id]
    drop_output(f"meta skgid {h.nodes[node_id]['group_id']} tcp dport {{ {', '.join(ports)} }}")


class Client:
    """A `vokalo` process. lines holds (monotonic time, text) for each line of its output."""

    def __init__(self, command: list[str]) -> None:
        self.lines: list[tuple[float, str]] = []
        self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        atexit.register(self.process.kill)
        h.processes[f"client-{self.process.pid}"] = self.process
        threading.Thread(target=self.read_lines, daemon=True).start()

    def read_lines(self) -> None:
        for line in self.process.stdout:
            self.lines.append((time.monotonic(), line.rstrip()))

    def find_lines(self, pattern: str, since: float = 0) -> list[tuple[float, str]]:
        return [(at, text) for at, text in list(self.lines) if at >= since and re.search(pattern, text)]

    def print_lines(self, label: str, origin: float) -> None:
        for at, text in list(self.lines):
            print(f"{at - origin:7.2f} {label}: {text}")


class RemoteNetwork:
    """A client's network namespace. Every packet is delayed by half of round_trip_seconds; none is lost."""

    def __init__(self, round_trip_seconds: float) -> None:
        self.round_trip_seconds = round_trip_seconds
        holder = h.processes["namespace-holder"] = subprocess.Popen(["unshare", "-n", "sleep", "600"])
        h.wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), "client namespace")
        self.command_prefix = f"nsenter -t {holder.pid} -n"
        near, far = self.open_tunnel("near"), self.open_tunnel("far")
        run_command(f"ip link set far netns {holder.pid} && ip link set near up && ip route add {CLIENT_HOST} dev near")
        run_command(f"{self.command_prefix} sh -c 'ip link set lo up && ip address add {CLIENT_HOST}/24 dev far && ip link set far up'")
        for source, destination in ((near, far), (far, near)):
            packets: queue.SimpleQueue = queue.SimpleQueue()
            threading.Thread(target=self.read_packets, args=(source, packets), daemon=True).start()
            threading.Thread(target=self.write_packets, args=(destination, packets), daemon=True).start()

    @staticmethod
    def open_tunnel(name: str) -> int:
        tunsetiff, iff_tun_no_pi = 0x400454CA, 0x1001
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(descriptor, tunsetiff, struct.pack("16sH22x", name.encode(), iff_tun_no_pi))
        return descriptor

    def read_packets(self, descriptor: int, packets: queue.SimpleQueue) -> None:
        try:
            while packet := os.read(descriptor, 65536):
                packets.put((time.monotonic() + self.round_trip_seconds / 2, packet))
        except OSError:
            pass  # the namespace was removed

    @staticmethod
    def write_packets(descriptor: int, packets: queue.SimpleQueue) -> None:
        try:
            while True:
                due_at, packet = packets.get()
                time.sleep(max(0, due_at - time.monotonic()))
                os.write(descriptor, packet)
        except OSError:
            pass  # the namespace was removed

    def start_client(self, *arguments: object) -> Client:
        return start_client(*arguments, command_prefix=self.command_prefix)


def start_client(*arguments: object, command_prefix: str = "") -> Client:
    return Client([*command_prefix.split(), h.BINARY, *map(str, arguments), "--ca-file", CERTIFICATE_PATH])
