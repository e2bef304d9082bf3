#!/usr/bin/env python3
"""Runs the fault cases side by side, and compares their results with expected-failures.txt."""

import argparse
import concurrent.futures
import dataclasses
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterable

CASE_DIRECTORY = pathlib.Path(__file__).resolve().parent
PROJECT_DIRECTORY = CASE_DIRECTORY.parent.parent
HLS_JS_DIRECTORY = PROJECT_DIRECTORY / "web/node_modules/hls.js/dist"
RELEASE_COMMITS = {"RELEASED_BINARY": "5e76e0c", "PREVIOUS_BINARY": "547cd82", "LATEST_RELEASE_BINARY": "0001eadc"}
TIMEOUT_SECONDS = 600
LONG_TIMEOUT_SECONDS = 1500
EXIT_CODE_CORRECT = 0
EXIT_CODE_BUG = 1
# A case uses a fifth of a core on average, so this many share one set of cores.
CASES_PER_CORE_SET = 2
# A script that mentions one of these runs a browser or measures the load of its cores, and gets a set to itself.
EXCLUSIVE_MARKERS = ("harness.mjs", "browser_harness", "start_browser", "chromium", "sched_getaffinity", "nice")


@dataclasses.dataclass(frozen=True)
class Result:
    case: str
    exit_code: int
    duration_seconds: float
    cpu_seconds: float
    output_lines: list[str]


class CorePool:
    """Holds sets of cores, each of which has CASES_PER_CORE_SET slots. A set is a list for taskset."""

    def __init__(self) -> None:
        self.free_counts: dict[str, int] = {}
        self.condition = threading.Condition()

    def add_sets(self, core_sets: Iterable[str]) -> None:
        for cores in core_sets:
            self.release_slots(cores.strip(), CASES_PER_CORE_SET)

    def reserve_slots(self, slot_count: int) -> str:
        with self.condition:
            self.condition.wait_for(lambda: max(self.free_counts.values(), default=0) >= slot_count)
            cores = max(self.free_counts, key=self.free_counts.__getitem__)
            self.free_counts[cores] -= slot_count
            return cores

    def release_slots(self, cores: str, slot_count: int) -> None:
        with self.condition:
            self.free_counts[cores] = self.free_counts.get(cores, 0) + slot_count
            self.condition.notify_all()


def divide_own_cores(set_size: int) -> list[str]:
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    starts = range(0, max(1, len(cores) - set_size + 1), set_size)
    return [",".join(cores[start : start + set_size]) for start in starts]


def count_slots(case: str) -> int:
    source = (CASE_DIRECTORY / case.split()[0]).read_text()
    return CASES_PER_CORE_SET if any(marker in source for marker in EXCLUSIVE_MARKERS) else 1


def read_case_list(file_name: str) -> list[str]:
    """Returns the cases of a list file. A case is a script's path, followed by its NAME=VALUE variables."""
    lines = (CASE_DIRECTORY / file_name).read_text().splitlines()
    return [case for line in lines if (case := " ".join(line.partition("#")[0].split()))]


def list_cases() -> list[str]:
    paths = [path for path in CASE_DIRECTORY.glob("*/*") if path.is_file() and path.stat().st_mode & 0o100]
    return sorted([str(path.relative_to(CASE_DIRECTORY)) for path in paths] + read_case_list("variants.txt"))


def classify_result(exit_code: int, is_expected_failure: bool) -> str:
    if exit_code == EXIT_CODE_CORRECT:
        return "XPASS" if is_expected_failure else "PASS"
    if exit_code == EXIT_CODE_BUG:
        return "XFAIL" if is_expected_failure else "FAIL"
    return "ERROR"


def build_release(commit: str) -> pathlib.Path:
    binary = PROJECT_DIRECTORY / "bin" / f"vokalo-{commit}"
    if not binary.exists():
        with tempfile.TemporaryDirectory() as source_directory:
            archive = subprocess.check_output(["git", "archive", commit], cwd=PROJECT_DIRECTORY)
            subprocess.run(["tar", "-x"], input=archive, cwd=source_directory, check=True)
            command = ["go", "build", "-ldflags", f"-X main.releaseVersion={commit}", "-o", binary, "./cmd/vokalo"]
            subprocess.run(command, cwd=source_directory, env=os.environ | {"CGO_ENABLED": "0"}, check=True)
    return binary


def run_case(case: str, cores: str, options: argparse.Namespace) -> Result:
    script, *variables = case.split()
    hls_js = HLS_JS_DIRECTORY / ("hls.mjs" if script.endswith(".mjs") else "hls.min.js")
    timeout_seconds = LONG_TIMEOUT_SECONDS if options.long else TIMEOUT_SECONDS
    command = ["timeout", "-k", "15", str(timeout_seconds), "taskset", "-c", cores]
    command += ["env", f"HLS_JS={hls_js}", *variables, str(CASE_DIRECTORY / script), str(options.binary.resolve())]
    log_path = options.output / ("-".join(case.replace("/", " ").split()) + ".log")
    start_time = time.monotonic()
    with log_path.open("w") as log:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        _, wait_status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(wait_status)
    try:
        os.killpg(process.pid, signal.SIGKILL)
    except ProcessLookupError:
        pass
    output_lines = log_path.read_text(errors="replace").splitlines()
    cpu_seconds = usage.ru_utime + usage.ru_stime
    return Result(case, process.returncode, time.monotonic() - start_time, cpu_seconds, output_lines)


def run_cases(cases: list[str], expected_failures: list[str], options: argparse.Namespace) -> list[str]:
    """Runs the cases, prints each result, and returns the statuses in the order of cases."""
    pool = CorePool()
    if options.cores_from_stdin:
        # sys.stdin would be locked at the interpreter's exit.
        threading.Thread(target=pool.add_sets, args=[open(os.dup(0))], daemon=True).start()
    else:
        pool.add_sets(divide_own_cores(options.cores))

    def run_on_cores(case: str, cores: str) -> str:
        try:
            result = run_case(case, cores, options)
        finally:
            pool.release_slots(cores, count_slots(case))
        status = classify_result(result.exit_code, case in expected_failures)
        line_count = {"FAIL": 30, "ERROR": 30, "XFAIL": 1}.get(status, 0)
        details = "".join(f"\n    {line[:400]}" for line in result.output_lines[-line_count:] if line_count)
        times = f"{result.duration_seconds:.0f} s, {result.cpu_seconds:.0f} s of CPU"
        print(f"{status:5} {case} ({times}){details}", flush=True)
        return status

    with concurrent.futures.ThreadPoolExecutor(len(cases)) as executor:
        futures = [executor.submit(run_on_cores, case, pool.reserve_slots(count_slots(case))) for case in cases]
        return [future.result() for future in futures]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=pathlib.Path, help="path of the vokalo binary")
    parser.add_argument("prefixes", nargs="*", metavar="AREA[/SCRIPT]", help="default: every case")
    parser.add_argument("--long", action="store_true", help="run the cases of long-cases.txt instead of the others")
    parser.add_argument("--cores", type=int, default=2, help="cores for each case (default: 2)")
    parser.add_argument("--cores-from-stdin", action="store_true", help="add a set of cores for each line, such as 4,5")
    parser.add_argument("--build-only", action="store_true", help="build the earlier releases, and run no case")
    parser.add_argument("--output", type=pathlib.Path, default=PROJECT_DIRECTORY / "out/faults", help="log directory")
    options = parser.parse_intermixed_args()

    all_cases = list_cases()
    expected_failures = read_case_list("expected-failures.txt")
    long_cases = read_case_list("long-cases.txt")
    if unknown_cases := sorted(set(expected_failures + long_cases) - set(all_cases)):
        parser.error(f"expected-failures.txt or long-cases.txt names unknown cases: {unknown_cases}")
    prefixes = tuple(options.prefixes or [""])
    cases = [case for case in all_cases if case.startswith(prefixes) and (case in long_cases) == options.long]
    cases.sort(key=count_slots, reverse=True)
    if unused_prefixes := [prefix for prefix in prefixes if not any(case.startswith(prefix) for case in cases)]:
        parser.error(f"no case starts with {unused_prefixes}")
    if os.environ.get("CONTROL") == "1":
        expected_failures = []
    for variable, commit in RELEASE_COMMITS.items():
        if variable not in os.environ:
            os.environ[variable] = str(build_release(commit))
    if options.build_only:
        return 0
    options.output.mkdir(parents=True, exist_ok=True)

    statuses = run_cases(cases, expected_failures, options)
    failed_cases = [case for case, status in zip(cases, statuses) if status in ("FAIL", "ERROR")]
    print(f"Logs are in {options.output}.")
    print(f"Of the expected failures, {statuses.count('XFAIL')} failed and {statuses.count('XPASS')} passed.")
    for case in failed_cases:
        print("Failed:", case)
    print(f"{statuses.count('PASS')} passed, {len(failed_cases)} failed")
    return 1 if failed_cases else 0


if __name__ == "__main__":
    sys.exit(main())
