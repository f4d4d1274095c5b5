#!/usr/bin/env python3
"""stepclock.py SECONDS LATER COMMAND... is skew.py, but at SIGUSR1 the command's wall clock steps from SECONDS off to LATER off, as when a time daemon sets it.
Go reads the time from the vDSO, so this replaces clock_gettime in the child's private copy of that. The binary is unchanged."""
import os, signal, struct, subprocess, sys
child = subprocess.Popen(sys.argv[3:]); child.send_signal(signal.SIGSTOP); os.waitpid(child.pid, os.WUNTRACED)
signal.signal(signal.SIGTERM, lambda *_: child.terminate())
try:
    base, end = (int(x, 16) for x in next(l for l in open(f'/proc/{child.pid}/maps') if '[vdso]' in l).split()[0].split('-'))
    with open(f'/proc/{child.pid}/mem', 'r+b', 0) as mem:
        mem.seek(base); elf = mem.read(end - base)
        at, = struct.unpack_from('<Q', elf, 0x28); count, = struct.unpack_from('<H', elf, 0x3c)
        sections = [struct.unpack_from('<IIQQQQII', elf, at + 64 * i) for i in range(count)]
        table = next(s for s in sections if s[1] == 11); names = sections[table[6]][4]
        symbols = (struct.unpack_from('<IBBHQ', elf, o) for o in range(table[4], table[4] + table[5], 24))
        entry = next(s[4] for s in symbols if elf[names + s[0]:].startswith(b'__vdso_clock_gettime\0'))
        # mov eax, 228; syscall; test edi, edi; jnz +7; add qword [rsi], SECONDS; ret
        stub, spare = bytes.fromhex('b8e40000000f0585ff7507488106') + struct.pack('<i', int(sys.argv[1])) + b'\xc3', len(elf) - 32
        mem.seek(base + spare); mem.write(stub); mem.seek(base + entry); mem.write(b'\xe9' + struct.pack('<i', spare - entry - 5))
except Exception:
    child.kill(); raise
def step(*_):
    with open(f'/proc/{child.pid}/mem', 'r+b', 0) as mem: mem.seek(base + spare + len(stub) - 5); mem.write(struct.pack('<i', int(sys.argv[2])))
signal.signal(signal.SIGUSR1, step)
child.send_signal(signal.SIGCONT); sys.exit(child.wait())
