/* A meter for the tests, on libmodbus. Like a real one, it serves one connection at a time.
 * Its arguments are a port, and then registers as ADDRESS=VALUE. An input register under 100 holds one more. */
#include <modbus/modbus.h>
#include <stdio.h>
#include <stdlib.h>

enum { REGISTERS = 4000 };

int main(int count, char **arguments) {
	modbus_t *server = modbus_new_tcp("127.0.0.1", atoi(arguments[1]));
	modbus_mapping_t *tables = modbus_mapping_new(0, 0, REGISTERS, 100);
	for (int i = 2; i < count; i++) {
		int address, value;
		if (sscanf(arguments[i], "%i=%i", &address, &value) != 2)
			return 2;
		tables->tab_registers[address] = value;
		if (address < 100)
			tables->tab_input_registers[address] = value + 1;
	}
	int listener = modbus_tcp_listen(server, 8);
	while (modbus_tcp_accept(server, &listener) >= 0) {
		uint8_t request[MODBUS_TCP_MAX_ADU_LENGTH];
		for (int length; (length = modbus_receive(server, request)) > 0;)
			modbus_reply(server, request, length, tables);
		modbus_close(server);
	}
	return 1;
}
