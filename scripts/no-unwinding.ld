/* With a prebuilt standard library, every function gets a table for unwinding, whatever rustc is told. */
SECTIONS { /DISCARD/ : { *(.eh_frame) } } INSERT AFTER .text;
