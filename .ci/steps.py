#!/usr/bin/env python3
"""Runs the checks side by side, each on cores of its own. The fault cases take the cores that the others leave."""

import contextlib
import dataclasses
import os
import pathlib
import subprocess
import sys
import time

LOG_DIRECTORY = pathlib.Path("out/ci")
FAILED_LINE_COUNT = 150


@dataclasses.dataclass(frozen=True)
class Step:
    name: str
    core_count: int
    command: str
    # Chromium is offline in a namespace that has only loopback. Such steps run one at a time, so that no ports collide.
    # Each takes over the cores of the one before, so list them from the widest down.
    uses_host_network: bool = False


def make_scenario_step(name: str, core_count: int = 2, flags: str = "") -> Step:
    command = f"bin/audit.test -test.v -test.timeout 15m -test.run Scenario -vokalo bin/vokalo -seed 1 -scenario {name}"
    return Step(f"scenario-{name}", core_count, f"{command} {flags}")


# Steps start in this order. The widest and longest come first, so that the last ones leave no core idle.
# A scenario with a surge or repeated site cuts saturates two cores for seconds, which its deadlines would measure.
STEPS = [
    # The TestRealTime tests time a browser's frames, which needs an idle host. Run them with `make test-video`.
    Step("video", 16, 'make test-video ARGS="-skip ^TestRealTime" VIDEO_PACKAGES=./test/video/...', True),
    Step("dashboard-cdn", 8, 'make test-video VIDEO_PACKAGES="./test/dashboard/... ./test/cdn/..."', True),
    Step("app", 4, "make test-video VIDEO_PACKAGES=./test/app/...", True),
    Step("race", 12, "make test-race"),
    Step("lint", 4, "make lint lint-scripts test-alerts && npm --prefix web run lint && npm --prefix web test"),
    make_scenario_step("mixed", 4),
    # This also replays the corpus of each fuzz target. `make fuzz` draws new inputs, so it is no part of the gate.
    Step("unit", 8, "make test"),
    Step("operations", 8, "make test-operations"),
    Step("demo-chaos", 8, "bin/vokalo demo && bin/vokalo chaos --short --seed 1"),
    make_scenario_step("faults", 4),
    make_scenario_step("cloud", 3),
    Step("audit", 2, "make test-audit"),
    make_scenario_step("slow-link"),
    make_scenario_step("ladders"),
    make_scenario_step("growth"),
    make_scenario_step("deletion"),
    make_scenario_step("archive"),
    make_scenario_step("drains"),
    make_scenario_step("restore"),
    make_scenario_step("regions", 3),
    make_scenario_step("ladder-queue", 4),
    make_scenario_step("cuts"),
    make_scenario_step("hls-queue", 4),
]
# These run only when an argument selects them. Move one to STEPS once it has passed several runs in a row.
OPTIONAL_STEPS = [
    make_scenario_step("everything", 3, "-tls"),
    make_scenario_step("queue", 3),
    make_scenario_step("churn", 3),
    make_scenario_step("overlap", flags="-tls"),
]
# It starts without cores, and reads them from its standard input.
FAULT_STEP = Step("faults", 0, "test/faults/run.py bin/vokalo --cores-from-stdin", True)


@dataclasses.dataclass
class Run:
    step: Step
    cores: list[int]
    process: subprocess.Popen[str]
    start_time: float


def get_log_path(step: Step) -> pathlib.Path:
    return LOG_DIRECTORY / f"{step.name}.log"


def start_step(step: Step, cores: list[int]) -> Run:
    command = ["sh", "-c", step.command]
    if not step.uses_host_network:
        command = [".ci/isolate", *command]
    if cores:
        command = ["taskset", "-c", ",".join(map(str, cores)), *command]
    stdin = subprocess.PIPE if step is FAULT_STEP else subprocess.DEVNULL
    with get_log_path(step).open("w") as log:
        process = subprocess.Popen(command, stdin=stdin, stdout=log, stderr=log, text=True)
    return Run(step, cores, process, time.monotonic())


class Scheduler:
    def __init__(self, steps: list[Step]) -> None:
        self.pending_steps = list(steps)
        self.free_cores = sorted(os.sched_getaffinity(0))
        self.core_count = len(self.free_cores)
        self.runs: dict[int, Run] = {}  # by process ID
        self.fault_run: Run | None = None
        self.failed_steps: list[Step] = []
        self.start_time = time.monotonic()

    def add_run(self, step: Step, core_count: int) -> Run:
        run = start_step(step, self.free_cores[:core_count])
        del self.free_cores[:core_count]
        self.runs[run.process.pid] = run
        return run

    def waits_for_network(self, step: Step) -> bool:
        others = [run.step for run in self.runs.values() if run.step is not FAULT_STEP]
        return step.uses_host_network and any(other.uses_host_network for other in others)

    def start_steps(self) -> None:
        """Starts pending steps up to the first that lacks cores, but not those that wait for the host's network."""
        for step in list(self.pending_steps):
            if self.waits_for_network(step):
                continue
            core_count = min(step.core_count, self.core_count)
            if core_count > len(self.free_cores):
                return
            self.pending_steps.remove(step)
            self.add_run(step, core_count)

    def give_cores_to_faults(self) -> None:
        """Call it once no pending step needs the free cores. Each fault case makes its own network namespace."""
        self.fault_run = self.fault_run or self.add_run(FAULT_STEP, 0)
        process = self.fault_run.process
        if process.pid not in self.runs or process.stdin is None:
            return
        set_size = min(2, self.core_count)
        while len(self.free_cores) >= set_size:
            line = ",".join(map(str, self.free_cores[:set_size])) + "\n"
            with contextlib.suppress(BrokenPipeError):  # the last case has just ended
                os.write(process.stdin.fileno(), line.encode())
            del self.free_cores[:set_size]

    def wait_for_step(self) -> None:
        process_id, wait_status, usage = os.wait4(-1, 0)
        run = self.runs.pop(process_id)
        run.process.returncode = os.waitstatus_to_exitcode(wait_status)
        self.free_cores = sorted(self.free_cores + run.cores)
        if run.process.returncode != 0:
            self.failed_steps.append(run.step)
        status = "passed" if run.process.returncode == 0 else "FAILED"
        times = f"{time.monotonic() - run.start_time:.0f} s from {run.start_time - self.start_time:.0f} s on"
        cpu_time = f"{usage.ru_utime + usage.ru_stime:.0f} s of CPU on {len(run.cores) or 'the remaining'} cores"
        print(f"== {run.step.name} {status} in {times}, with {cpu_time}", flush=True)

    def run_steps(self, runs_faults: bool) -> None:
        while True:
            self.start_steps()
            if runs_faults and all(self.waits_for_network(step) for step in self.pending_steps):
                self.give_cores_to_faults()
            if not self.runs:
                return
            self.wait_for_step()


def main() -> int:
    """The arguments are prefixes of the steps' names. Without any, all but OPTIONAL_STEPS run."""
    prefixes = tuple(sys.argv[1:] or [""])
    steps = OPTIONAL_STEPS + STEPS if sys.argv[1:] else STEPS
    if unused := [prefix for prefix in prefixes if not any(s.name.startswith(prefix) for s in [*steps, FAULT_STEP])]:
        sys.exit(f"no step starts with {unused}")
    os.chdir(pathlib.Path(__file__).resolve().parent.parent)
    LOG_DIRECTORY.mkdir(parents=True, exist_ok=True)
    scheduler = Scheduler([step for step in steps if step.name.startswith(prefixes)])
    scheduler.run_steps(runs_faults=FAULT_STEP.name.startswith(prefixes))
    for step in scheduler.failed_steps:
        lines = get_log_path(step).read_text(errors="replace").splitlines()
        print(f"== The end of {get_log_path(step)}", *lines[-FAILED_LINE_COUNT:], sep="\n")
    for step in scheduler.failed_steps:
        print("Failed step:", step.name)
    return 1 if scheduler.failed_steps else 0


if __name__ == "__main__":
    sys.exit(main())
