#include "textflag.h"

// The sums stay in Y0 to Y7 throughout. A library's routine would load and store them for each row.
#define EACH(DO) DO(0, Y0); DO(32, Y1); DO(64, Y2); DO(96, Y3); DO(128, Y4); DO(160, Y5); DO(192, Y6); DO(224, Y7)
#define LOAD(at, sum) VMOVUPS at(DI), sum
#define STORE(at, sum) VMOVUPS sum, at(DI)
#define ADD(at, sum) VMULPS at(SI)(AX*4), Y8, Y9; VADDPS Y9, sum, sum

// func addToBlock(sums *[block]float32, matrix *float32, width int, inputs *float32, rows []uint8)
TEXT ·addToBlock(SB), NOSPLIT, $0-56
	MOVQ sums+0(FP), DI
	MOVQ matrix+8(FP), SI
	MOVQ width+16(FP), DX
	MOVQ inputs+24(FP), R8
	MOVQ rows_base+32(FP), BX
	MOVQ rows_len+40(FP), CX
	EACH(LOAD)
	ADDQ BX, CX

next:
	CMPQ         BX, CX
	JEQ          done
	MOVBQZX      (BX), AX
	VBROADCASTSS (R8)(AX*4), Y8
	IMULQ        DX, AX
	EACH(ADD)
	INCQ         BX
	JMP          next

done:
	EACH(STORE)
	VZEROUPPER
	RET
