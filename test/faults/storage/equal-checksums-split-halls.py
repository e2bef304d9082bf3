#!/usr/bin/env python3
"""ST1, ST3: an acked segment must have the same bytes in both halls.

Each hall gets another payload for segment 0 while its peer is down. Both have one CRC-32C. CONTROL=1 sends the same payload twice.
"""

import time

from storage_harness import (
    IS_CONTROL,
    LOW,
    ORIGIN_A,
    ORIGIN_B,
    ORIGINS,
    Broadcaster,
    deploy_cluster,
    export_epoch,
    kill_node,
    log_step,
    poll_until,
    report_verdict,
    start_node,
    wait_until_ready,
)


class CollidingBroadcaster(Broadcaster):
    def make_payloads(self, index: int) -> list[bytes]:
        """Returns a payload that ends in its own CRC-32C. All such payloads have one checksum."""
        payload, checksum = self.label.encode() * 100, 0xFFFFFFFF
        for byte in payload:
            checksum ^= byte
            for _ in range(8):
                checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
        return [payload + (checksum ^ 0xFFFFFFFF).to_bytes(4, "little")]

    def send_keepalives(self, seconds: int) -> None:
        for _ in range(seconds * 2):
            time.sleep(0.5)
            self.send_record(25, bytes(2))


first_relay, second_relay = deploy_cluster()
first = CollidingBroadcaster(first_relay, "shop", "first", (LOW,)).attach()
kill_node(ORIGIN_B)
first.send_segments(1)
first.send_keepalives(1)
kill_node("central-0")
kill_node(ORIGIN_A)
start_node(ORIGIN_B)
second = CollidingBroadcaster(second_relay, "shop", "first" if IS_CONTROL else "other", (LOW,), grant=first.grant)
second.ticket, second.start_time = first.ticket, first.start_time
if is_attached := poll_until(lambda: second.try_attach() == 101, 10):
    second.send_segments(1)
    second.send_keepalives(3)
start_node(ORIGIN_A)
if is_attached:
    second.send_keepalives(6)
wait_until_ready(ORIGINS)
stored = [export_epoch(node_id, "shop", first.epoch)[0].get(0, [b""])[0][:5] for node_id in ORIGINS]
log_step(f"acked {sorted(second.acked)}, error {second.error}; the halls hold {stored}")
report_verdict(
    [f"segment 0 is acked, and the halls hold {stored}"] * (0 in second.acked and stored[0] != stored[1]),
    "no acked segment differs between the halls",
)
