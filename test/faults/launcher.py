"""Runs a case in its own namespaces, starts the processes of its cluster, and reports its verdict.

Importing this module restarts the script inside the namespaces. Each area links to it, and adds its clients.
"""

from __future__ import annotations

import atexit
import contextlib
import http.client
import itertools
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterable, Iterator
from typing import Any, BinaryIO, NoReturn

EXIT_CODE_CORRECT, EXIT_CODE_BUG, EXIT_CODE_ERROR = 0, 1, 2


def enter_namespaces() -> None:
    if len(sys.argv) < 2 or not os.access(sys.argv[1], os.X_OK):
        print(f"ERROR: usage: {sys.argv[0]} PATH/TO/vokalo")
        sys.exit(EXIT_CODE_ERROR)
    if os.environ.get("CASE_NAMESPACE_PID") == str(os.getpid()):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return
    unshare = ["unshare", "--net", "--mount", *(["--map-root-user"] if os.geteuid() else [])]
    if subprocess.run([*unshare, "true"]).returncode:
        print("ERROR: cannot create a network and a mount namespace")
        sys.exit(EXIT_CODE_ERROR)
    os.environ["CASE_NAMESPACE_PID"] = str(os.getpid())
    os.execvp("unshare", [*unshare, sys.executable, "-u", "-B", *sys.argv])


enter_namespaces()

BINARY = os.path.abspath(sys.argv[1])
IS_CONTROL = os.environ.get("CONTROL") == "1"
ROOT = tempfile.mkdtemp(prefix="vokalo-case-")
START_TIME = time.monotonic()
ENVIRONMENT = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}
ENVIRONMENT.update(VOKALO_KEYS=f"{ROOT}/keys", TMPDIR=ROOT)
# The node address and the admin address of each replica, by ID.
REPLICAS: dict[str, str] = {}
ADMIN_ADDRESSES: dict[str, str] = {}

nodes: dict[str, dict[str, Any]] = {}
# The running processes that have a name, and the others. Both are killed when the case ends.
processes: dict[str, subprocess.Popen] = {}
clients: list[subprocess.Popen] = []
tokens: dict[str, str] = {}
mount_points: list[str] = []
port_numbers = itertools.count(20000)


def log_step(*values: object) -> None:
    print(f"[{time.monotonic() - START_TIME:6.1f} s]", *values, flush=True)


def clean_up() -> None:
    for process in [*clients, *processes.values()]:
        with contextlib.suppress(ProcessLookupError):
            if process.poll() is None and os.getpgid(process.pid) == process.pid:
                os.killpg(process.pid, signal.SIGKILL)
        process.kill()
        process.wait()
    for mount_point in mount_points:
        subprocess.run(["umount", "--lazy", mount_point])
    if os.environ.get("KEEP_OUTPUT"):
        print("output directory:", ROOT, file=sys.stderr)
    else:
        shutil.rmtree(ROOT, ignore_errors=True)


def exit_with_verdict(text: str, exit_code: int) -> NoReturn:
    """Runs the exit handlers, but does not wait for the clients' threads."""
    atexit._run_exitfuncs()
    print(text, flush=True)
    os._exit(exit_code)


def report_setup_error(*exception: Any) -> NoReturn:
    traceback.print_exception(*exception)
    exit_with_verdict("ERROR: the case could not run", EXIT_CODE_ERROR)


def report_verdict(faults: list[str], pass_message: str) -> NoReturn:
    if faults:
        exit_with_verdict("FAIL: " + "; ".join(faults), EXIT_CODE_BUG)
    exit_with_verdict("PASS: " + pass_message, EXIT_CODE_CORRECT)


atexit.register(clean_up)
sys.excepthook = report_setup_error
signal.signal(signal.SIGTERM, lambda *_: exit_with_verdict("ERROR: terminated", EXIT_CODE_ERROR))


def poll_until(condition: Callable, timeout: float, interval: float = 0.05) -> Any:
    """Returns the first true value of condition, or its last value after timeout seconds."""
    deadline = time.monotonic() + timeout
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(interval)
    return value


def wait_until(condition: Callable, description: str, timeout: float = 40, interval: float = 0.05) -> Any:
    if value := poll_until(condition, timeout, interval):
        return value
    raise TimeoutError(f"no {description} within {timeout} s")


def allocate_address(host: str = "127.0.0.1") -> str:
    return f"{host}:{next(port_numbers)}"


def run_binary(
    *arguments: object, check: bool = True, timeout: float = 90, binary: str | None = None, text: bool = False, **variables: str
) -> subprocess.CompletedProcess:
    command = [binary or BINARY, *map(str, arguments)]
    result = subprocess.run(command, env=ENVIRONMENT | variables, cwd=ROOT, capture_output=True, text=text, timeout=timeout)
    if check and result.returncode:
        raise RuntimeError(f"vokalo {arguments} exited with {result.returncode}: {result.stderr}")
    return result


def spawn_process(log_name: str, command: Iterable[object], **options: Any) -> subprocess.Popen:
    """Starts command with its output in the log of log_name. options are those of subprocess.Popen."""
    with open(f"{ROOT}/{log_name}.log", "ab") as log:
        options = {"stdin": subprocess.DEVNULL, "env": ENVIRONMENT, "cwd": ROOT} | options
        return subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, **options)


def kill_process(name: str, signal_number: signal.Signals = signal.SIGKILL) -> None:
    if process := processes.pop(name, None):
        process.send_signal(signal_number)
        process.wait()


def read_log(name: str) -> str:
    with open(f"{ROOT}/{name}.log", errors="replace") as log:
        return log.read()


def send_request(
    address: str, method: str, path: str, token: str = "", body: bytes | Iterator | str | None = None, timeout: float = 20
) -> tuple[int, bytes]:
    """Returns the status and the body, or status 0 and no body after a network error."""
    connection = http.client.HTTPConnection(address, timeout=timeout)
    try:
        with contextlib.suppress(BrokenPipeError, ConnectionResetError):  # an early response may still be readable
            connection.request(method, path, body, {"Authorization": "Bearer " + token} if token else {})
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException):
        return 0, b""
    finally:
        connection.close()


def read_records(reader: BinaryIO) -> Iterator[tuple[int, bytes]]:
    """Yields the type and the body of each record of the viewer or the ingest protocol."""
    with contextlib.suppress(OSError, ValueError):
        while len(head := reader.read(5)) == 5:
            length = int.from_bytes(head[1:], "big")
            if len(body := reader.read(length)) == length:
                yield head[0], body


def encode_varints(*values: int) -> bytes:
    encoded = bytearray()
    for value in values:
        while value >= 128:
            encoded.append(value & 127 | 128)
            value >>= 7
        encoded.append(value)
    return bytes(encoded)


def decode_varints(body: bytes) -> Iterator[int]:
    value = shift = 0
    for byte in body:
        value, shift = value | (byte & 127) << shift, shift + 7
        if byte < 128:
            yield value
            value = shift = 0


def declare_replicas(indexes: Iterable[int], host: str = "127.0.0.1") -> None:
    """Allocates the addresses of the replicas directory-INDEX, which every config file and command needs."""
    for index in indexes:
        REPLICAS[f"directory-{index}"] = allocate_address(host)
        ADMIN_ADDRESSES[f"directory-{index}"] = allocate_address()
    ENVIRONMENT["VOKALO_ADMIN"] = ",".join("http://" + address for address in ADMIN_ADDRESSES.values())


def write_config(name: str) -> None:
    node = nodes[name]
    os.makedirs(os.path.dirname(node["config"]), exist_ok=True)
    with open(node["config"], "w") as config:
        config.write(
            f"version: 1\nid: {node['id']}\nadvertise: {node['address']}\nlisten: {node['address']}\n"
            f"replicas: [{', '.join(REPLICAS.values())}]\nmonitor_listen: {node['monitor']}\n"
            f"key_directory: {node['keys']}\ndata_directory: {node['data']}\n{node['settings']}\n"
        )


def define_node(name: str, role: str, settings: str, address: str | None = None, **fields: Any) -> dict[str, Any]:
    """Writes the config file of the process name, and issues its keys unless fields names their directory.

    fields replace the defaults below. A second process of one node has that node's "id".
    """
    node_id = fields.get("id", name)
    node = nodes[name] = {
        "id": node_id,
        "role": role,
        "settings": settings,
        "address": address or allocate_address(),
        "monitor": allocate_address(),
        "binary": BINARY,
        "command_prefix": [],
        "group_id": None,
        "config": f"{ROOT}/{name}.yaml",
        "data": f"{ROOT}/{name}",
        "keys": f"{ROOT}/keys/nodes/{node_id}",
    } | fields
    if "keys" not in fields and not os.path.exists(node["keys"]):
        run_binary("issue-keys", "keys", fields.get("tier", role), node_id, binary=node["binary"])
    write_config(name)
    return node


def join_settings(*settings: str) -> str:
    return "{" + ", ".join(filter(None, (setting.strip(", ") for setting in settings))) + "}"


def define_replica(node_id: str, shard_count: int = 1, settings: str = "", **fields: Any) -> dict[str, Any]:
    admin = ADMIN_ADDRESSES[node_id]
    section = join_settings(f"shard_count: {shard_count}, admin_listen: '{admin}'", settings)
    return define_node(node_id, "directory", f"directory: {section}", REPLICAS[node_id], admin=admin, **fields)


def define_origin(
    node_id: str, hall: str, shard: int = 0, mbps: int = 500, settings: str = "", node_settings: str = "", **fields: Any
) -> dict[str, Any]:
    section = join_settings(f"shard: {shard}, hall: {hall}", settings)
    return define_node(node_id, "origin", f"egress_mbps: {mbps}\norigin: {section}\n{node_settings}", shard=shard, **fields)


def define_relay(
    name: str,
    mbps: float,
    settings: str = "",
    node_settings: str = "",
    region: str = "local",
    scheme: str = "http",
    has_rtmp: bool = False,
    host: str = "127.0.0.1",
    **fields: Any,
) -> dict[str, Any]:
    """The tier is the first word of name, unless fields has one."""
    public = fields.get("public") or allocate_address(host)
    fields = {"tier": name.split("-")[0], "public": public, "url": f"{scheme}://{public}"} | fields
    listeners = f"tier: {fields['tier']}, region: {region}, public_url: '{fields['url']}', public_listen: '{public}'"
    if has_rtmp:
        fields["rtmp"] = allocate_address(host)
        listeners += f", rtmp_listen: '{fields['rtmp']}'"
    return define_node(name, "relay", f"egress_mbps: {mbps}\nrelay: {join_settings(listeners, settings)}\n{node_settings}", **fields)


def run_node_command(name: str, *arguments: str, check: bool = True) -> subprocess.CompletedProcess:
    node = nodes[name]
    return run_binary(node["role"], "--config", node["config"], *arguments, binary=node["binary"], check=check)


def start_node(name: str, prefix: Iterable[object] = (), **options: Any) -> subprocess.Popen:
    node = nodes[name]
    command = [*prefix, *node["command_prefix"], node["binary"], node["role"], "--config", node["config"]]
    process = processes[name] = node["process"] = spawn_process(name, command, group=node["group_id"], **options)
    return process


def is_ready(name: str) -> bool:
    return send_request(nodes[name]["monitor"], "GET", "/readyz", timeout=2)[0] == 200


def wait_until_ready(names: Iterable[str] | None = None) -> None:
    """By default it waits for every running node."""
    for name in names or [name for name in processes if name in nodes]:
        wait_until(lambda: is_ready(name), f"readiness of {name}")


def create_keys(binary: str | None = None) -> None:
    run_binary("init", "keys", binary=binary)
    for scope, *stream in ["admin"], ["publish", "*"], ["replay", "*"]:
        tokens[scope] = run_binary("token", scope, *stream, binary=binary, text=True).stdout.strip()


def is_cluster_ready() -> bool:
    return any(b'"ready":true' in send_request(address, "GET", "/v1/status", tokens["admin"])[1] for address in ADMIN_ADDRESSES.values())


def start_cluster() -> None:
    """Bootstraps the replicas, starts every defined node, and waits until the cluster is ready."""
    for node_id in REPLICAS:
        run_node_command(node_id, "--bootstrap")
    for name in nodes:
        start_node(name)
    wait_until_ready()
    wait_until(is_cluster_ready, "ready status")
