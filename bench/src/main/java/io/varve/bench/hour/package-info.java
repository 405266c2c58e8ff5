/** Times loads and corrections of one large hour, and checks what each leaves. */
package io.varve.bench.hour;
