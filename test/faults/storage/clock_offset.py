"""Gives one unchanged process a wrong clock, on x86-64: `python3 clock_offset.py OFFSET_SECONDS PROGRAM ARGUMENT...`.

A time namespace cannot shift the wall clock, and Go does not use libc. So this replaces clock_gettime in the process's private
copy of the vDSO by the system call plus an offset.
"""

from __future__ import annotations

import ctypes
import os
import struct
import sys
import time

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_O_TRACEEXEC = 17, 0x4206, 0x10
# mov eax, 228; syscall; cmp edi, 1; ja return; lea rdx, [offsets]; mov edi, edi; mov rdx, [rdx + rdi * 8]; add [rsi], rdx; return: ret
STUB = bytes.fromhex("b8e4000000 0f05 83ff01 7710 488d150d000000 89ff 488b14fa 480116 c3").ljust(32, b"\0")
OFFSETS_SIZE = 16


def get_prefix(offset_seconds: int) -> list[str]:
    """Returns the arguments that precede a command. The process keeps its ID."""
    return [sys.executable, "-B", os.path.abspath(__file__), str(offset_seconds)]


def find_vdso(process_id: int) -> tuple[int, int]:
    with open(f"/proc/{process_id}/maps") as maps:
        start, end = next(line for line in maps if "[vdso]" in line).split()[0].split("-")
    return int(start, 16), int(end, 16)


def write_memory(process_id: int, address: int, data: bytes) -> None:
    with open(f"/proc/{process_id}/mem", "r+b", buffering=0) as memory:
        os.pwrite(memory.fileno(), data, address)


def set_offset(process_id: int, offset_seconds: int, clock_id: int = time.CLOCK_REALTIME) -> None:
    """Steps a clock of a process that was started with get_prefix."""
    write_memory(process_id, find_vdso(process_id)[1] - OFFSETS_SIZE + 8 * clock_id, struct.pack("<q", offset_seconds))


def install_stub(process_id: int) -> None:
    own_entry = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value
    start, end = find_vdso(process_id)
    entry, stub = start + own_entry - find_vdso(os.getpid())[0], end - OFFSETS_SIZE - len(STUB)
    write_memory(process_id, stub, STUB + bytes(OFFSETS_SIZE))
    write_memory(process_id, entry, struct.pack("<Bi", 0xE9, stub - entry - 5))


def execute_with_offset(offset_seconds: int, command: list[str]) -> None:
    process_id, (reader, writer), ptrace = os.getpid(), os.pipe(), ctypes.CDLL(None).ptrace
    if os.fork() == 0:
        if ptrace(PTRACE_SEIZE, process_id, None, ctypes.c_void_p(PTRACE_O_TRACEEXEC)) == 0:
            os.write(writer, b"1")
            os.waitpid(process_id, 0)
            install_stub(process_id)
            set_offset(process_id, offset_seconds)
            ptrace(PTRACE_DETACH, process_id, None, None)
        os._exit(0)
    os.close(writer)
    if not os.read(reader, 1):
        sys.exit(f"ptrace cannot attach to process {process_id}")
    os.execv(command[0], command)


if __name__ == "__main__":
    execute_with_offset(int(sys.argv[1]), sys.argv[2:])
