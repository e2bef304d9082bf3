"""A cluster in which all that the site sends to the edges leaves by the device `outer`, which a case can slow with tc."""

import os
import subprocess

from audience import start_relay
from harness import deploy_cluster, nodes

EDGE_GROUP_ID = 101


def deploy_behind_site_link(edge_count: int) -> tuple[list[str], list[str]]:
    """Returns the public addresses of three central relays, and of the edges."""
    # Packets with mark 1 cross a bridge. A drop there is a loss on the path, whereas TCP is told of one in its own qdisc.
    subprocess.run(
        [
            "sh",
            "-ec",
            """
        ip link set lo mtu 1500 gso_max_size 16000
        ip link add name site type veth peer name inner
        ip link add name world address 02:00:00:00:00:01 type veth peer name outer
        ip link add name router type bridge
        for device in inner outer; do ip link set dev $device master router; done
        for device in site inner router outer world; do ip link set dev $device up; done
        sysctl -q net.ipv4.conf.all.route_localnet=1 net.ipv4.conf.all.accept_local=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.world.rp_filter=0
        ip neighbour add 192.0.2.1 lladdr 02:00:00:00:00:01 dev site
        ip route add default via 192.0.2.1 dev site onlink table 100
        ip rule add priority 1 fwmark 1 iif lo table 100
        ip rule add priority 2 table local
        ip rule delete priority 0
    """,
        ],
        check=True,
    )
    centrals = deploy_cluster(("central-0", "central-1", "central-2"), 400)
    os.setgid(EDGE_GROUP_ID)  # nft identifies the edges' sockets by their group.
    edges = [start_relay(f"edge-{index}", 200) for index in range(edge_count)]
    os.setgid(0)
    ports = ", ".join(node["address"].split(":")[1] for node_id, node in nodes.items() if not node_id.startswith("edge"))
    subprocess.run(
        [
            "nft",
            "add table inet site; add chain inet site output { type route hook output priority 0; }; "
            f"add rule inet site output meta skgid {EDGE_GROUP_ID} tcp dport {{ {ports} }} ct mark set 1; "
            f"add rule inet site output ct mark 1 tcp sport {{ {ports} }} meta mark set 1",
        ],
        check=True,
    )
    return centrals, edges
