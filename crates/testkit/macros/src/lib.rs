//! The attribute `#[simulated]`. Use it through `tollgate-testkit`.

use proc_macro::TokenStream;
use quote::{format_ident, quote};
use syn::{Ident, ItemFn, parse_macro_input};

/// Like `#[tokio::test]`, on virtual time and a simulated machine's loopback.
///
/// `#[simulated(and_real)]` is for a test whose result also depends on the kernel's TCP. It adds a twin on
/// the real clock, whose name ends in `_on_real_sockets`.
#[proc_macro_attribute]
pub fn simulated(argument: TokenStream, test: TokenStream) -> TokenStream {
    let ItemFn { attrs, sig, block, .. } = parse_macro_input!(test as ItemFn);
    let name = &sig.ident;
    let body = format_ident!("body_of_{name}");
    let twin_name = format_ident!("{name}_on_real_sockets");
    let twin = match parse_macro_input!(argument as Option<Ident>) {
        None => quote!(),
        Some(word) if word == "and_real" => quote! {
            #(#attrs)*
            #[test]
            fn #twin_name() {
                ::tollgate_testkit::run_real(|| Box::pin(#body()));
            }
        },
        Some(word) => syn::Error::new(word.span(), "expected `and_real`").into_compile_error(),
    };
    quote! {
        async fn #body() #block

        #(#attrs)*
        #[test]
        fn #name() {
            ::tollgate_testkit::run_simulated(|| Box::pin(#body()));
        }

        #twin
    }
    .into()
}
